package pageguard

import (
	"os"
	"time"

	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
)

const (
	// maxBlockedPageCount bounds the threads that wait for one page each, once for the writable files and once for the others.
	maxBlockedPageCount = 2048

	// The writers wait for a long drop only if it cannot start early, so these estimate the drop of the files without stores.
	fileDropDuration     = 2 * time.Millisecond
	mebibyteDropDuration = 500 * time.Microsecond
	maxEarlyDropDuration = 750 * time.Millisecond
)

// RunWatchdog runs in the guard. Whenever the heartbeat of files, the result of Table.GetFiles, is overdue, it drops the expired pages.
// handoverFiles are those of the connection of the mapping inodes, if there is one.
func RunWatchdog(devices []fusedev.Device, files, handoverFiles []*os.File) {
	table, heartbeatTimer := files[0], files[1]
	standby := startStandby(devices, table, handoverFiles)
	flusher := earlyFlusher{standby: standby}
	// Dirty pages that exhaust their threads must not keep the other files cached.
	var writableDrops, otherDrops *dropper
	var dropped map[record]bool
	var expirationCount [8]byte
	for {
		if _, err := heartbeatTimer.Read(expirationCount[:]); err != nil {
			return
		}
		// A page read needs a renewal, which changes the record.
		formerlyDropped := dropped
		dropped = map[record]bool{}
		var writable, others []record
		records, bootTime := readRecords(table), readBootTime()
		flusher.watchRecords(records, bootTime)
		for _, expired := range selectExpiredRecords(records, bootTime) {
			switch dropped[expired] = true; {
			case formerlyDropped[expired]:
			case expired.isWritable:
				writable = append(writable, expired)
			default:
				others = append(others, expired)
			}
		}
		if len(writable) > 0 {
			startFlush(standby) // Programs may have gone on with their stores.
		}
		writableDrops, otherDrops = startExpiry(writableDrops, devices, standby, writable), startExpiry(otherDrops, devices, standby, others)
	}
}

// startExpiry drops records in the background, and returns the dropper. It replaces a nil or idle one, because the available threads change.
func startExpiry(drops *dropper, devices []fusedev.Device, standby *fusedev.Standby, records []record) *dropper {
	if len(records) == 0 {
		return drops
	}
	if drops == nil || drops.isIdle() {
		drops = newDropper(devices, standby, maxBlockedPageCount)
	}
	go drops.expireInodes(records)
	return drops
}

func (d *dropper) expireInodes(records []record) {
	for _, expired := range records {
		// The file can grow, and a fault beyond the cached size would give SIGBUS without a request.
		if expired.role == MappingInode {
			d.devices[expired.role.getDeviceIndex()].RaiseSize(expired.nodeID, disabledSize)
		}
		d.startDrop(expired)
	}
}

// selectExpiredRecords returns the records whose drop must have begun at bootTime.
func selectExpiredRecords(records []record, bootTime time.Duration) (expired []record) {
	var earlyDuration time.Duration
	for _, estimated := range records {
		if estimated.deadline != 0 {
			earlyDuration = min(earlyDuration+fileDropDuration+time.Duration(estimated.endOffset>>20)*mebibyteDropDuration, maxEarlyDropDuration)
		}
	}
	for _, examined := range records {
		if examined.deadline != 0 && (examined.deadline <= bootTime || !examined.isWritable && examined.deadline <= bootTime+earlyDuration) {
			expired = append(expired, examined)
		}
	}
	return expired
}
