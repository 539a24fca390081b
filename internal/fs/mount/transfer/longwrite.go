package transfer

// If a later request of a write fails, the call returns the length of the earlier ones, although the first has committed all of it.

import (
	"context"
	"fmt"
	"maps"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

// longWritePollInterval separates the checks of whether a call has returned.
const longWritePollInterval = time.Millisecond

// longWriteTable holds the last write of several requests of each thread, until it is seen to have returned.
type longWriteTable struct {
	mutex    sync.Mutex
	calls    map[uint32]*longWrite
	isClosed bool
	// guardFile may be nil.
	guardFile *os.File
}

type longWrite struct {
	call        *caller.Call
	isCommitted bool
}

// addCall precedes the commit of call.
func (t *longWriteTable) addCall(threadID uint32, call *caller.Call) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isClosed {
		return fmt.Errorf("the mount would end during a write of %d bytes: %w", call.Length, syscall.ENOTCONN)
	}
	if t.calls == nil {
		t.calls = map[uint32]*longWrite{}
	}
	t.calls[threadID] = &longWrite{call: call}
	return nil
}

// removeReturnedCalls returns the number of the remaining calls.
func (t *longWriteTable) removeReturnedCalls(inspector *caller.Inspector) int {
	t.mutex.Lock()
	calls := maps.Clone(t.calls)
	t.mutex.Unlock()
	maps.DeleteFunc(calls, func(_ uint32, write *longWrite) bool {
		isInProgress, err := inspector.IsInProgress(write.call)
		return isInProgress || err != nil
	})
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.calls, func(threadID uint32, write *longWrite) bool { return calls[threadID] == write })
	if len(calls) > 0 {
		t.writeGuardFileLocked()
	}
	return len(t.calls)
}

// FinishLongWrites precedes the end of the mount. It refuses further writes of several requests, and waits until the others have returned or ctx ends.
func (s *Service) FinishLongWrites(ctx context.Context) {
	s.longWrites.mutex.Lock()
	s.longWrites.isClosed = true
	s.longWrites.mutex.Unlock()
	for s.longWrites.removeReturnedCalls(s.inspector) > 0 && clock.Sleep(ctx, longWritePollInterval) {
	}
}
