package pageguard

import (
	"os"
	"runtime/debug"
	"time"

	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
)

const (
	// maxBlockedPageCount bounds the threads that wait for one page each. Two such guards fit in the smallest default of kernel.pid_max.
	maxBlockedPageCount = 8192
	// maxBlockedIntervalCount bounds the threads whose intervals have been split.
	maxBlockedIntervalCount = 4096

	// The writers wait for a long drop only if it cannot start early, so these estimate the drop of the files without stores.
	fileDropDuration     = 2 * time.Millisecond
	mebibyteDropDuration = 500 * time.Microsecond
	maxEarlyDropDuration = 750 * time.Millisecond
)

// RunWatchdog runs in the guard. Whenever the heartbeat of files, the result of Table.GetFiles, is overdue, it drops the expired pages.
func RunWatchdog(devices []fusedev.Device, files []*os.File) {
	debug.SetMaxThreads(2 * (maxBlockedPageCount + maxBlockedIntervalCount))
	table, heartbeatTimer := files[0], files[1]
	drops, dropped := newDropper(devices, maxBlockedPageCount, maxBlockedIntervalCount), map[record]bool{}
	var expirationCount [8]byte
	for {
		if _, err := heartbeatTimer.Read(expirationCount[:]); err != nil {
			return
		}
		// A page read needs a renewal, which changes the record.
		formerlyDropped := dropped
		dropped = map[record]bool{}
		for _, expired := range selectExpiredRecords(readRecords(table), readBootTime()) {
			if dropped[expired] = true; !formerlyDropped[expired] {
				drops.startDrop(expired)
			}
		}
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
