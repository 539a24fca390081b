package mount

// mmap and munmap hold the mmap_lock of their process while they wait for a writeback, which needs a background slot.
// The asynchronous transfers of that process can hold every slot while their inspection waits for that lock.
// None of them can end, because it would be served without its arguments. So the mount adds slots meanwhile.

import (
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

const (
	// extraSlotInterval separates the additions. A writeback gets each slot first, but another transfer can take it afterwards.
	extraSlotInterval = 40 * time.Millisecond
	// maxExtraSlotCount bounds the threads of those transfers.
	maxExtraSlotCount = 2048
)

// runSlotAdjustments returns when the server ends.
func (s *server) runSlotAdjustments() {
	var failureCount atomic.Uint64
	for extraCount := 0; clock.Sleep(s.ctx, extraSlotInterval); {
		switch isBlocked := caller.HasBlockedAccess(); {
		case isBlocked && int(s.transferCount.Load()) >= maxBackgroundRequestCount+extraCount && extraCount < maxExtraSlotCount:
			extraCount++
		case !isBlocked && extraCount > 0:
			extraCount = 0
		default:
			continue
		}
		if err := s.setSlotCount(maxBackgroundRequestCount + extraCount); err != nil && s.ctx.Err() == nil {
			extraCount = max(0, extraCount-1)
			s.countAndLog(&failureCount, "cannot change the number of background requests", err)
		}
	}
}

func (s *server) setSlotCount(slotCount int) error {
	file, err := openControlFile(s.connection.device, "max_background")
	if err != nil {
		return err
	}
	defer file.Close()
	// The kernel gives the device number of an ended connection to the next one.
	if !s.connection.isConnected() {
		return nil
	}
	if _, err := file.WriteString(strconv.Itoa(slotCount)); err != nil {
		return err
	}
	// The kernel fills the slots only when a background request begins or ends, as this RELEASEDIR does.
	return s.runAsOwnCall(&ownCall{}, func() error {
		root, err := s.connection.openRoot(unix.O_RDONLY)
		if err != nil {
			return err
		}
		return unix.Close(root)
	})
}
