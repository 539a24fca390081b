package payload

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// compactionInterval is the period of compactEngine.
const compactionInterval = 2 * time.Second

// unknownCapacityBytes is the capacity of a disk that reports none, such as an in-memory one.
const unknownCapacityBytes = 1 << 40

// payloadBytesPerEngineByte is a low estimate of the bytes of large files that one byte of keys describes.
const payloadBytesPerEngineByte = 1 << 10

// Usage is the space of a node.
type Usage struct {
	CapacityBytes uint64
	// UsedBytes counts the payloads and the engine's files.
	UsedBytes uint64
	// AvailableBytes is what Stage accepts. It excludes the reserve, the bytes of
	// SetPromisedBytes, and the space that other programs use on the same disk.
	AvailableBytes uint64
	// These describe the device of Config.SeparateEngineDirectory, which has its own reserve. They are 0 without one.
	EngineCapacityBytes, EngineAvailableBytes uint64
	// IsExhausted reports that the engine's device has under half of its reserve, which only deletions may use.
	IsExhausted bool
	// UsedReserveBytes is the part of that reserve that is used or promised.
	UsedReserveBytes uint64
	// RetiredBytes is the argument of SetRetiredBytes.
	RetiredBytes uint64
}

// GetRowBytes returns the space that is available for keys and inline extents.
func (u Usage) GetRowBytes() uint64 {
	if u.EngineCapacityBytes == 0 {
		return u.AvailableBytes
	}
	return min(u.AvailableBytes, u.EngineAvailableBytes)
}

// GetRowReserveBytes returns the reserve of the engine's device.
func (u Usage) GetRowReserveBytes() uint64 {
	return uint64(space{capacityBytes: int64(cmp.Or(u.EngineCapacityBytes, u.CapacityBytes))}.getReserveBytes())
}

// admission selects how much of the reserve a write may use.
type admission uint8

const (
	// admitNew leaves the whole reserve.
	admitNew admission = iota
	// admitBackfill may use a quarter of it. A replica can serve without the bytes of
	// payloads, but not without log entries, so their space must outlast this.
	admitBackfill
	// admitReplicated leaves half of it, for the engine. A replica that refused
	// a log entry could not apply the deletions that follow it.
	admitReplicated
)

// space is a measurement of the disk.
type space struct {
	capacityBytes, usedBytes int64
	// freeBytes includes the reserve.
	freeBytes int64
	// promisedBytes is the part of freeBytes that acknowledged writes may still need.
	promisedBytes int64
}

func (s space) getReserveBytes() int64 { return wire.GetReserveBytes(s.capacityBytes) }

// getAvailableBytes is negative if more of the reserve is used than level allows.
func (s space) getAvailableBytes(level admission) int64 {
	switch level {
	case admitReplicated:
		return s.freeBytes - s.getReserveBytes()/2
	case admitBackfill:
		return s.freeBytes - s.getReserveBytes()*3/4 - s.promisedBytes
	default:
		return s.freeBytes - s.getReserveBytes() - s.promisedBytes
	}
}

func (s space) isNearlyFull() bool { return s.getAvailableBytes(admitNew) < s.getReserveBytes() }

// SetPromisedBytes withholds byteCount bytes of the engine's device from new data.
func (s *Store) SetPromisedBytes(byteCount int64) { s.promisedBytes.Store(byteCount) }

// SetRetiredBytes records the size of the retired stores on the same disk that are handing over their payloads.
func (s *Store) SetRetiredBytes(byteCount uint64) { s.retiredBytes.Store(int64(byteCount)) }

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
		diskBytes, measured.freeBytes = int64(disk.TotalBytes), int64(disk.AvailBytes)-s.writingBytes.Load()
	}
	if measured.capacityBytes == 0 || measured.capacityBytes > diskBytes {
		measured.capacityBytes = diskBytes
	}
	// A separate engine takes nothing from this disk, but counts toward Config.CapacityBytes.
	if s.config.CapacityBytes != 0 || s.config.SeparateEngineDirectory == "" {
		measured.freeBytes = min(measured.capacityBytes-measured.usedBytes, measured.freeBytes)
		measured.promisedBytes = s.promisedBytes.Load()
	}
	return measured
}

// measureEngineSpace returns false unless the engine is on a separate device that reports its space.
func (s *Store) measureEngineSpace() (space, bool) {
	if s.config.SeparateEngineDirectory == "" {
		return space{}, false
	}
	disk, err := s.config.FS.GetDiskUsage(s.config.SeparateEngineDirectory)
	return space{capacityBytes: int64(disk.TotalBytes), freeBytes: int64(disk.AvailBytes), promisedBytes: s.promisedBytes.Load()}, err == nil
}

// GetUsedBytes returns the two parts of Usage.UsedBytes.
func (s *Store) GetUsedBytes() (engineBytes, payloadBytes uint64) {
	return uint64(s.engineBytes.Load()), uint64(s.allocator.getUsedBytes())
}

// GetUsage returns the space of the node in constant time.
func (s *Store) GetUsage() Usage {
	measured := s.measureSpace()
	usage := Usage{
		CapacityBytes:  uint64(measured.capacityBytes),
		UsedBytes:      uint64(measured.usedBytes),
		AvailableBytes: uint64(max(0, measured.getAvailableBytes(admitNew))),
		RetiredBytes:   uint64(s.retiredBytes.Load()),
	}
	if engineSpace, isSeparate := s.measureEngineSpace(); isSeparate {
		usage.EngineCapacityBytes, usage.EngineAvailableBytes = uint64(engineSpace.capacityBytes), uint64(max(0, engineSpace.getAvailableBytes(admitNew)))
		usage.AvailableBytes, measured = min(usage.AvailableBytes, usage.EngineAvailableBytes*payloadBytesPerEngineByte), engineSpace
	}
	usage.UsedReserveBytes = uint64(max(0, -measured.getAvailableBytes(admitNew)))
	// Exceeding Config.CapacityBytes stops no write to the disk.
	usage.IsExhausted = usage.AvailableBytes == 0 && s.engine.GetFreeBytes() < measured.getReserveBytes()/2
	return usage
}

// CheckReplicationSpace returns ErrNoSpace if length bytes from another replica would leave less than half of the reserve.
func (s *Store) CheckReplicationSpace(length int) error {
	return s.checkSpace(int64(length), admitReplicated)
}

// CheckBackfillSpace returns ErrNoSpace if Backfill would refuse length bytes.
func (s *Store) CheckBackfillSpace(length int) error {
	return s.checkSpace(int64(length), admitBackfill)
}

func (s *Store) checkSpace(length int64, level admission) error {
	if measured := s.measureSpace(); measured.getAvailableBytes(level) < length {
		s.refusalTime.Store(new(time.Now()))
		return fmt.Errorf("%w: %d bytes requested, %d free, %d reserved", ErrNoSpace, length, max(0, measured.freeBytes), measured.getReserveBytes()+measured.promisedBytes)
	}
	if measured, isSeparate := s.measureEngineSpace(); isSeparate && measured.getAvailableBytes(level) <= 0 {
		return fmt.Errorf("%w: the engine's device has %d bytes free, %d reserved", ErrNoSpace, measured.freeBytes, measured.getReserveBytes()+measured.promisedBytes)
	}
	return nil
}

// isNearlyFull reports whether either device has less available than its reserve.
func (s *Store) isNearlyFull() bool {
	engineSpace, isSeparate := s.measureEngineSpace()
	return isSeparate && engineSpace.isNearlyFull() || s.measureSpace().isNearlyFull()
}

func (s *Store) isUnderPressure() bool {
	refusalTime := s.refusalTime.Load()
	return refusalTime != nil && time.Since(*refusalTime) < pressureDuration
}

// hasSpareDisk reports whether blocks may stay assigned to free extents without
// causing ErrNoSpace soon.
func (s *Store) hasSpareDisk() bool {
	return s.measureSpace().getAvailableBytes(admitNew) > 4*s.config.SegmentBytes
}

func (s *Store) updateEngineBytes() {
	s.engineBytes.Store(int64(s.engine.Metrics().DiskSpaceUsage()))
}

// compactEngine frees the space of deleted keys while the disk is nearly full.
// The engine compacts only in response to writes, which a full disk refuses.
// With more space, it restores the engine's ballast.
func (s *Store) compactEngine(ctx context.Context) error {
	if !s.isNearlyFull() {
		return s.engine.RestoreBallast()
	}
	return s.engine.CompactDeletions(ctx)
}
