package mount

import (
	"fmt"
	"sync"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

// executionTable counts the handles that execve has opened of each inode.
type executionTable struct {
	mutex        sync.Mutex
	handleCounts map[uint64]int
}

// countHandle records that handle has been opened or, with a delta of -1, released.
func (t *executionTable) countHandle(handle *fileHandle, delta int) {
	if handle.flags&kernelExecuteFlag == 0 {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.handleCounts == nil {
		t.handleCounts = map[uint64]int{}
	}
	inode := handle.node.Inode
	if t.handleCounts[inode] += delta; t.handleCounts[inode] == 0 {
		delete(t.handleCounts, inode)
	}
}

func (t *executionTable) hasInode(inode uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.handleCounts[inode] > 0
}

// checkNotRunning must precede an open for writing and a truncation by name. The kernel's own check omits
// the files that a fanotify group such as the read gate watches (exe_file_deny_write_access).
func (s *server) checkNotRunning(inode uint64) error {
	// The count alone proves nothing, because a RELEASE can arrive after the program's parent has continued.
	if s.executions.hasInode(inode) && caller.IsProgramRunning(s.connection.GetDevice(), inode) {
		return fmt.Errorf("inode %#x is a running program: %w", inode, syscall.ETXTBSY)
	}
	return nil
}
