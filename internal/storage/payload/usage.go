package payload

import (
	"context"
	"fmt"
	"math"
	"time"
)

// compactionInterval is the period of compactEngine.
const compactionInterval = 2 * time.Second

// unknownCapacityBytes is the capacity of a disk that reports none, such as an in-memory one.
const unknownCapacityBytes = 1 << 40

// Usage is the space of a node.
type Usage struct {
	CapacityBytes uint64
	// UsedBytes counts the payloads and the engine's files.
	UsedBytes uint64
	// AvailableBytes is what Stage accepts. It excludes the reserve and the
	// space that other programs use on the same disk.
	AvailableBytes uint64
}

// admission selects how much of the reserve a write may use.
type admission uint8

const (
	// admitNew leaves the whole reserve.
	admitNew admission = iota
	// admitReplicated leaves half of it, for the engine. A replica that refused
	// the payload of a log entry could not apply the deletions that follow it.
	admitReplicated
)

// space is a measurement of the disk.
type space struct {
	capacityBytes, usedBytes int64
	// freeBytes includes the reserve.
	freeBytes int64
}

// getReserveBytes is 1% of the capacity and at least 1 GiB, but at most an eighth.
func (s space) getReserveBytes() int64 {
	return min(s.capacityBytes/8, max(s.capacityBytes/100, 1<<30))
}

// measureSpace asks the filesystem on every call, because other nodes may fill
// the same disk at gigabytes per second.
func (s *Store) measureSpace() space {
	measured := space{
		capacityBytes: s.config.CapacityBytes,
		usedBytes:     s.allocator.getUsedBytes() + s.engineBytes.Load(),
		freeBytes:     math.MaxInt64,
	}
	diskBytes := max(unknownCapacityBytes, measured.capacityBytes)
	if disk, err := s.config.FS.GetDiskUsage(s.config.Directory); err == nil {
		diskBytes, measured.freeBytes = int64(disk.TotalBytes), int64(disk.AvailBytes)
	}
	if measured.capacityBytes == 0 || measured.capacityBytes > diskBytes {
		measured.capacityBytes = diskBytes
	}
	measured.freeBytes = min(measured.capacityBytes-measured.usedBytes, measured.freeBytes)
	return measured
}

// GetUsage returns the space of the node in constant time.
func (s *Store) GetUsage() Usage {
	measured := s.measureSpace()
	return Usage{
		CapacityBytes:  uint64(measured.capacityBytes),
		UsedBytes:      uint64(measured.usedBytes),
		AvailableBytes: uint64(max(0, measured.freeBytes-measured.getReserveBytes())),
	}
}

// CheckReplicationSpace returns ErrNoSpace if length bytes from another replica would leave less than half of the reserve.
func (s *Store) CheckReplicationSpace(length int) error {
	return s.checkSpace(int64(length), admitReplicated)
}

func (s *Store) checkSpace(length int64, level admission) error {
	measured := s.measureSpace()
	reserveBytes := measured.getReserveBytes()
	if level == admitReplicated {
		reserveBytes /= 2
	}
	if measured.freeBytes-reserveBytes < length {
		s.refusalTime.Store(new(time.Now()))
		return fmt.Errorf("%w: %d bytes requested, %d free, %d reserved", ErrNoSpace, length, max(0, measured.freeBytes), reserveBytes)
	}
	return nil
}

func (s *Store) isUnderPressure() bool {
	refusalTime := s.refusalTime.Load()
	return refusalTime != nil && time.Since(*refusalTime) < pressureDuration
}

// hasSpareDisk reports whether blocks may stay assigned to free extents without
// causing ErrNoSpace soon.
func (s *Store) hasSpareDisk() bool {
	measured := s.measureSpace()
	return measured.freeBytes-measured.getReserveBytes() > 4*s.config.SegmentBytes
}

func (s *Store) updateEngineBytes() {
	s.engineBytes.Store(int64(s.engine.Metrics().DiskSpaceUsage()))
}

// compactEngine frees the space of deleted keys while the disk is nearly full.
// The engine compacts only in response to writes, which a full disk refuses.
// With more space, it restores the engine's ballast.
func (s *Store) compactEngine(ctx context.Context) error {
	if measured := s.measureSpace(); measured.freeBytes >= 2*measured.getReserveBytes() {
		return s.engine.RestoreBallast()
	}
	return s.engine.CompactDeletions(ctx)
}
