package dentry

import (
	"errors"
	"maps"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

const minLastCallCapacity = 1024

// lastCalls holds one call of each thread. No request shows the end of a call, so it stays until its thread has exited.
type lastCalls struct {
	mutex sync.Mutex
	calls map[uint32]*caller.CallID
	// capacity is the length of calls at which the threads that have exited are removed.
	capacity int
}

func (l *lastCalls) recordCall(threadID uint32, call caller.CallID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.calls == nil {
		l.calls = map[uint32]*caller.CallID{}
	}
	if len(l.calls) >= l.capacity {
		maps.DeleteFunc(l.calls, func(threadID uint32, _ *caller.CallID) bool {
			_, err := unix.Getpgid(int(threadID))
			return errors.Is(err, unix.ESRCH)
		})
		l.capacity = max(2*len(l.calls), minLastCallCapacity)
	}
	l.calls[threadID] = &call
}

// findCall returns the last recorded call of threadID, or nil.
func (l *lastCalls) findCall(threadID uint32) *caller.CallID {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.calls[threadID]
}
