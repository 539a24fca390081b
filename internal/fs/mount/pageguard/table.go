package pageguard

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/base/clock"
)

const (
	heartbeatInterval = 20 * time.Millisecond
	// heartbeatTimeout is the silence after which the guard no longer leaves an expiry to the mount.
	heartbeatTimeout = 50 * time.Millisecond
	// FileCount is the length of the result of GetFiles.
	FileCount = 2
)

// Table is the mount's side of the records. It is safe for concurrent use, and its locks are leaves but for Subscription.GetExpiry.
type Table struct {
	// file is a memfd, and heartbeatTimer a timerfd.
	file, heartbeatTimer *os.File
	logger               *slog.Logger
	writeWarning         sync.Once
	// mappedEntries is the set of the subscribed entries whose pages can be mapped.
	mappedEntries sync.Map

	// mutex guards the allocation of slots.
	mutex     sync.Mutex
	slotCount int64
	freeSlots []int64
}

// NewTable returns an empty table. The caller must call Close.
func NewTable(logger *slog.Logger) (*Table, error) {
	file, err := unix.MemfdCreate("page guard", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create the memfd of the page guard: %w", err)
	}
	timer, err := unix.TimerfdCreate(unix.CLOCK_BOOTTIME, unix.TFD_CLOEXEC)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("create the timerfd of the page guard: %w", err), unix.Close(file))
	}
	return &Table{file: os.NewFile(uintptr(file), "page guard"), heartbeatTimer: os.NewFile(uintptr(timer), "page guard"), logger: logger}, nil
}

// Close follows the end of RunHeartbeat, and the last use of an Entry.
func (t *Table) Close() {
	_ = t.file.Close()
	_ = t.heartbeatTimer.Close()
}

// GetFiles returns the argument of RunWatchdog and DisableCaches.
func (t *Table) GetFiles() []*os.File { return []*os.File{t.file, t.heartbeatTimer} }

// HasMainInodes reports whether a program can use the caches of a main inode.
func (t *Table) HasMainInodes() bool {
	return slices.ContainsFunc(readRecords(t.file), func(listed record) bool { return listed.role != MappingInode })
}

// RunHeartbeat keeps the deadlines current until ctx ends, and the guard idle while the mount drops its expired pages in time.
// In an overloaded process, this goroutine can run while those of the expiries wait behind thousands of others.
func (t *Table) RunHeartbeat(ctx context.Context) {
	timer := unix.ItimerSpec{Value: unix.NsecToTimespec(heartbeatTimeout.Nanoseconds()), Interval: unix.NsecToTimespec(heartbeatInterval.Nanoseconds())}
	for isRunning := true; isRunning; isRunning = clock.Sleep(ctx, heartbeatInterval) {
		if hasPendingDrop := t.updateDeadlines(); !hasPendingDrop {
			_ = unix.TimerfdSettime(int(t.heartbeatTimer.Fd()), 0, &timer, nil) // Only wrong arguments fail.
		}
	}
}

// updateDeadlines reports whether a subscription has expired since the last drop of its pages.
func (t *Table) updateDeadlines() (hasPendingDrop bool) {
	for key := range t.mappedEntries.Range {
		entry := key.(*Entry)
		entry.applyChange(func() {})
		hasPendingDrop = hasPendingDrop || entry.hasPendingDrop()
	}
	return hasPendingDrop
}

func (t *Table) allocateSlot() (slot int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if last := len(t.freeSlots) - 1; last >= 0 {
		slot, t.freeSlots = t.freeSlots[last], t.freeSlots[:last]
		return slot
	}
	t.slotCount++
	return t.slotCount - 1
}

func (t *Table) freeSlot(slot int64) {
	t.writeRecord(slot, record{})
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.freeSlots = append(t.freeSlots, slot)
}

func (t *Table) writeRecord(slot int64, written record) {
	if _, err := t.file.WriteAt(written.getBytes(), slot*recordLength); err != nil {
		t.writeWarning.Do(func() {
			t.logger.Error("the guard cannot drop the pages of a file if this process stops or dies", "node_id", written.nodeID, "error", err)
		})
	}
}
