package pageguard

// An invalidation takes the lock of each page in turn, and waits for the writeback of a dirty one. The kernel does not
// say at which page it waits. The standby ends the writebacks, and knows most page reads, so the pages around those get new invalidations.
// For any other cause, the interval of a sleeping invalidation is split, and each part gets its own, down to single pages.

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
)

const (
	// maxPartCount is the number of parts of a split interval.
	maxPartCount = 64
	// minInitialPartLength bounds the parts that a file has from the start, so that several processors unmap a large one.
	minInitialPartLength = 16 << 20
	// sleepCheckInterval separates the checks of whether an invalidation sleeps.
	sleepCheckInterval = time.Millisecond
)

var pageLength = int64(os.Getpagesize())

// dropper invalidates pages, with a bounded number of threads.
type dropper struct {
	devices []fusedev.Device
	// standby may be nil.
	standby *fusedev.Standby
	// These are semaphores for the invalidations of one page and of several. The former
	// cannot exhaust the latter, so other files are still dropped if too many pages are blocked.
	pageSlots, intervalSlots chan struct{}
	running                  sync.WaitGroup
}

// newDropper returns a dropper with up to maxPageThreadCount invalidations of single pages, and half as many of intervals. Each
// of the latter can take a second thread for its checks. So it takes at most a quarter of the available threads.
func newDropper(devices []fusedev.Device, standby *fusedev.Standby, maxPageThreadCount int) *dropper {
	pageThreadCount := max(min(maxPageThreadCount, countAvailableThreads(os.DirFS("/"))/8), 2)
	return &dropper{devices: devices, standby: standby, pageSlots: make(chan struct{}, pageThreadCount), intervalSlots: make(chan struct{}, pageThreadCount/2)}
}

// isIdle reports whether no invalidation is running.
func (d *dropper) isIdle() bool { return len(d.pageSlots)+len(d.intervalSlots) == 0 }

// startDrop returns once the invalidation of each page of dropped has begun. d.running counts them.
func (d *dropper) startDrop(dropped record) {
	d.startParts(dropped, 0, dropped.endOffset, minInitialPartLength, nil)
}

// startParts starts an invalidation for each part of [offset, endOffset), until covered is closed.
func (d *dropper) startParts(dropped record, offset, endOffset, minPartLength int64, covered <-chan struct{}) {
	pageCount := (endOffset - offset + pageLength - 1) / pageLength
	partLength := max((pageCount+maxPartCount-1)/maxPartCount*pageLength, minPartLength)
	for ; offset < endOffset; offset += partLength {
		partOffset, partEnd, slots := offset, min(offset+partLength, endOffset), d.intervalSlots
		if partEnd-partOffset <= pageLength {
			slots = d.pageSlots
		}
		select {
		case <-covered:
			return
		case slots <- struct{}{}:
		}
		d.running.Go(func() {
			defer func() { <-slots }()
			d.invalidateInterval(dropped, partOffset, partEnd)
		})
	}
}

// invalidateInterval must end its goroutine.
func (d *dropper) invalidateInterval(dropped record, offset, endOffset int64) {
	startTime, ended := time.Now(), make(chan struct{})
	if endOffset-offset > pageLength {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		threadID := unix.Gettid()
		d.running.Go(func() {
			for isSplit := false; !isSplit && waitUntilSleeping(threadID, ended); {
				isSplit = d.splitInterval(dropped, offset, endOffset, ended)
			}
		})
	}
	if d.hasStandby(dropped) {
		defer d.standby.Activate()()
	}
	d.devices[dropped.role.getDeviceIndex()].InvalidatePages(dropped.nodeID, offset, endOffset-offset)
	close(ended)
	// The runtime ends only a locked thread, and would otherwise keep thousands after the mount has resumed.
	if time.Since(startTime) > heartbeatTimeout {
		runtime.LockOSThread()
	}
}

func (d *dropper) hasStandby(dropped record) bool {
	return d.standby != nil && dropped.role == MappingInode
}

// splitInterval follows the sleep of an invalidation of [offset, endOffset), and is otherwise like startParts.
// It reports false if that sleep may end by itself. Needless threads would delay the standby, and so cause more sleeps.
func (d *dropper) splitInterval(dropped record, offset, endOffset int64, covered <-chan struct{}) bool {
	var reads []fusedev.PageRequest
	if d.hasStandby(dropped) {
		reads = slices.DeleteFunc(d.standby.ListReads(dropped.nodeID), func(read fusedev.PageRequest) bool {
			return read.EndOffset <= offset || read.Offset >= endOffset
		})
		if len(reads) == 0 && d.standby.IsBusy() {
			return false
		}
	}
	if len(reads) == 0 {
		d.startParts(dropped, offset, endOffset, pageLength, covered)
		return true
	}
	if reads[0].Offset <= offset && reads[0].EndOffset >= endOffset {
		return true
	}
	for _, read := range reads {
		d.startParts(dropped, offset, read.Offset, minInitialPartLength, covered)
		// The mount may have fetched the bytes before the expiry.
		if !read.IsLogged {
			d.startParts(dropped, max(offset, read.Offset), min(read.EndOffset, endOffset), minInitialPartLength, covered)
		}
		offset = max(offset, read.EndOffset)
	}
	d.startParts(dropped, offset, endOffset, minInitialPartLength, covered)
	return true
}

// waitUntilSleeping reports whether threadID was in one uninterruptible sleep at two checks, before ended was closed.
func waitUntilSleeping(threadID int, ended <-chan struct{}) bool {
	for formerSwitchCounts := ""; ; {
		select {
		case <-ended:
			return false
		case <-time.After(sleepCheckInterval):
		}
		// A needless split is harmless.
		status, err := os.ReadFile(fmt.Sprintf("/proc/self/task/%d/status", threadID))
		_, switchCounts, _ := strings.Cut(string(status), "voluntary_ctxt_switches:")
		if err != nil || strings.Contains(string(status), "State:\tD") && switchCounts == formerSwitchCounts {
			return true
		}
		formerSwitchCounts = switchCounts
	}
}
