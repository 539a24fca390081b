package pageguard

import (
	"os"
	"time"

	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
)

// earlyFlushDuration is how long before an expiry the guard writes the dirty pages back. A running mount has usually renewed by then.
const earlyFlushDuration = 750 * time.Millisecond

// startStandby returns the standby of the mapping inodes, or nil if the mount has none. Without it, each dirty page takes a thread.
func startStandby(devices []fusedev.Device, table *os.File, handoverFiles []*os.File) *fusedev.Standby {
	if len(handoverFiles) == 0 {
		return nil
	}
	standby, _ := fusedev.NewStandby(devices[MappingInode.getDeviceIndex()], handoverFiles, (&recordIndex{table: table}).mayAnswer)
	return standby
}

// recordIndex finds the current record of a mapping inode.
type recordIndex struct {
	table *os.File
	// slots is keyed by node ID, and can be outdated.
	slots map[uint64]int64
}

// mayAnswer reports false for a page with a recent update, because the mount must compare its writeback with the cached page.
func (i *recordIndex) mayAnswer(writeback fusedev.PageRequest) bool {
	current, isFound := i.findRecord(writeback.NodeID)
	if !isFound {
		i.slots = map[uint64]int64{}
		for slot, listed := range readSlots(i.table) {
			if listed.role == MappingInode {
				i.slots[listed.nodeID] = int64(slot)
			}
		}
		current, isFound = i.findRecord(writeback.NodeID)
	}
	return isFound && (writeback.EndOffset <= current.updatedOffset || writeback.Offset >= current.updatedEndOffset)
}

func (i *recordIndex) findRecord(nodeID uint64) (current record, isFound bool) {
	_, _ = i.table.ReadAt(current.getBytes(), i.slots[nodeID]*recordLength) // No read of a memfd fails.
	return current, current.role == MappingInode && current.nodeID == nodeID
}

// earlyFlusher writes the dirty pages back once before each expiry.
type earlyFlusher struct {
	standby *fusedev.Standby
	// flushed is the set of the records for which a flush has begun.
	flushed map[record]bool
}

// watchRecords follows each timeout of the heartbeat.
func (f *earlyFlusher) watchRecords(records []record, bootTime time.Duration) {
	formerlyFlushed, needsFlush := f.flushed, false
	f.flushed = map[record]bool{}
	for _, examined := range records {
		if examined.isWritable && examined.deadline != 0 && examined.deadline <= bootTime+earlyFlushDuration {
			f.flushed[examined], needsFlush = true, needsFlush || !formerlyFlushed[examined]
		}
	}
	if needsFlush {
		startFlush(f.standby)
	}
}

// startFlush does nothing if standby is nil.
func startFlush(standby *fusedev.Standby) {
	if standby != nil {
		go standby.FlushPages()
	}
}
