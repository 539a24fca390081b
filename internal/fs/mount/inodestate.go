package mount

// The writeback of dirty pages has no caller. What its request cannot wait for continues as a
// background task, and a failure is recorded in each open handle of the inode, under any name.

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
)

// inodeState is shared by the handles of one inode.
type inodeState struct {
	// deferredChange holds the changes whose commit did not wait for other caches.
	deferredChange fs.PendingChange
	// detachedCommitCount is len(detachedCommits).
	detachedCommitCount atomic.Int32

	mutex sync.Mutex
	// handles maps each open handle to the failure that it has yet to report.
	handles map[*fileHandle]lostStores
	// unseenFailure is nil, or a failure that neither the kernel nor any call has been told. Later handles inherit it.
	unseenFailure error
	// nodes counts the handles of each node.
	nodes map[*node]int
	// detachedCommits and detachedPublications hold the running tasks whose request has been answered.
	detachedCommits, detachedPublications map[*backgroundTask]struct{}
	// lastCommits maps the offset of a page to its last detached commit, until none is running.
	lastCommits map[int64]*backgroundTask
}

// lostStores is a failed writeback, and the calls that have yet to report it.
type lostStores struct {
	cause                              error
	failsClose, failsSync, failsUnlock bool
}

// inodeTable holds the inodeState of each inode with an open handle or an unseenFailure. Its mutex is taken before theirs.
type inodeTable struct {
	mutex  sync.Mutex
	states map[uint64]*inodeState
}

func (t *inodeTable) addHandle(handle *fileHandle) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state := t.states[handle.node.inode]
	if state == nil {
		state = &inodeState{handles: map[*fileHandle]lostStores{}, nodes: map[*node]int{}}
		if t.states == nil {
			t.states = map[uint64]*inodeState{}
		}
		t.states[handle.node.inode] = state
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	handle.inode, state.handles[handle] = state, lostStores{cause: state.unseenFailure, failsSync: true}
	state.nodes[handle.node]++
}

func (t *inodeTable) removeHandle(handle *fileHandle) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state := handle.inode
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if state.nodes[handle.node]--; state.nodes[handle.node] == 0 {
		delete(state.nodes, handle.node)
	}
	if delete(state.handles, handle); len(state.handles) == 0 && state.unseenFailure == nil {
		delete(t.states, handle.node.inode)
	}
}

// findState returns a new, empty state if inode has no handle.
func (t *inodeTable) findState(inode uint64) *inodeState {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if state := t.states[inode]; state != nil {
		return state
	}
	return &inodeState{}
}

// listDirtyNodes returns the nodes that may have a dirty page.
func (s *inodeState) listDirtyNodes() []*node {
	s.mutex.Lock()
	nodes := slices.Collect(maps.Keys(s.nodes))
	s.mutex.Unlock()
	return slices.DeleteFunc(nodes, func(target *node) bool { return !target.cache.mayHaveDirtyPages() })
}

// recordFailure records a failed writeback. The kernel reports it to the fsync calls of notifiedNode, which may be nil.
func (s *inodeState) recordFailure(cause error, notifiedNode *node) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if notifiedNode == nil {
		s.unseenFailure = cause
	}
	for handle, earlier := range s.handles {
		s.handles[handle] = lostStores{
			cause: cause, failsClose: handle.flags&unix.O_ACCMODE == unix.O_RDWR, failsSync: earlier.cause != nil && earlier.failsSync || handle.node != notifiedNode, failsUnlock: true,
		}
	}
}

// reportFailure returns the recorded failure of handle if isReported, which may update the record, returns true.
func (s *inodeState) reportFailure(handle *fileHandle, isReported func(*lostStores) bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	lost := s.handles[handle]
	if lost.cause == nil {
		return nil
	}
	defer func() { s.handles[handle] = lost }()
	if !isReported(&lost) {
		return nil
	}
	s.unseenFailure = nil
	errno := unix.EIO
	if fs.GetErrno(lost.cause) == unix.ENOSPC {
		errno = unix.ENOSPC
	}
	return fmt.Errorf("%w: the writeback of mapped pages of inode %#x failed: %v", errno, handle.node.inode, lost.cause) //nolint:errorlint // Its errno must not reach the caller.
}

// reportToClose fails every close until a sync has succeeded, because a duplicate of the descriptor can be closed first.
func reportToClose(lost *lostStores) bool { return lost.failsClose }

func reportToSync(lost *lostStores) (fails bool) {
	if fails, lost.failsSync = lost.failsSync, false; !fails {
		*lost = lostStores{}
	}
	return fails
}

func reportToUnlock(lost *lostStores) (fails bool) {
	fails, lost.failsUnlock = lost.failsUnlock, false
	return fails
}

// backgroundTask is a step of a request that can continue after the reply.
type backgroundTask struct {
	// done is closed once err is set.
	done chan struct{}
	err  error
	// onEnd is set by detach. inodeState.mutex guards it and hasEnded.
	onEnd    func(error)
	hasEnded bool
}

// startTask runs step with the timeout of a request that moves byteCount bytes.
func (s *server) startTask(state *inodeState, byteCount int, step func(context.Context) error) *backgroundTask {
	task := &backgroundTask{done: make(chan struct{})}
	if !s.cacheTasks.BeginTask() {
		task.err, task.hasEnded = context.Canceled, true
		close(task.done)
		return task
	}
	go func() {
		defer s.cacheTasks.EndTask()
		defer close(task.done)
		ctx, cancel := s.withRequestTimeout(s.ctx, int64(byteCount))
		defer cancel()
		task.err = step(ctx)
		state.mutex.Lock()
		onEnd := task.onEnd
		task.hasEnded = true
		state.mutex.Unlock()
		if onEnd != nil {
			onEnd(task.err)
		}
	}()
	return task
}

// detachCommit lets the commit of data at offset outlast its request, and reports false if it has ended. onEnd gets its result.
func (s *inodeState) detachCommit(task *backgroundTask, data []byte, offset int64, onEnd func(error)) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if task.hasEnded {
		return false
	}
	if s.detachedCommits == nil {
		s.detachedCommits, s.lastCommits = map[*backgroundTask]struct{}{}, map[int64]*backgroundTask{}
	}
	s.detachedCommits[task] = struct{}{}
	s.detachedCommitCount.Add(1)
	visitPages(data, offset, func(pageOffset int64, _ int, _ []byte) { s.lastCommits[pageOffset] = task })
	task.onEnd = func(err error) {
		onEnd(err)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if delete(s.detachedCommits, task); s.detachedCommitCount.Add(-1) == 0 {
			s.detachedCommits, s.lastCommits = nil, nil
		}
	}
	return true
}

// detachPublication lets task outlast its request, and reports false if it has ended.
func (s *inodeState) detachPublication(task *backgroundTask) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if task.hasEnded {
		return false
	}
	if s.detachedPublications == nil {
		s.detachedPublications = map[*backgroundTask]struct{}{}
	}
	s.detachedPublications[task] = struct{}{}
	task.onEnd = func(err error) {
		if err != nil {
			s.recordFailure(err, nil)
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.detachedPublications, task)
	}
	return true
}

// listEarlierCommits returns the detached commits that a writeback of data at offset must follow.
func (s *inodeState) listEarlierCommits(data []byte, offset int64) (tasks []*backgroundTask) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	visitPages(data, offset, func(pageOffset int64, _ int, _ []byte) {
		if task := s.lastCommits[pageOffset]; task != nil {
			tasks = append(tasks, task)
		}
	})
	return tasks
}

// waitForCommits must precede every use of the file's bytes, because the kernel takes an answered writeback as committed.
func (s *inodeState) waitForCommits() {
	if s.detachedCommitCount.Load() > 0 {
		s.waitForTasks(&s.detachedCommits)
	}
}

// waitForPublications returns once each answered writeback is visible in every cache, or recorded as failed.
func (s *inodeState) waitForPublications() {
	s.waitForCommits()
	s.waitForTasks(&s.detachedPublications)
}

// waitForTasks needs no timeout, because each task has one.
func (s *inodeState) waitForTasks(set *map[*backgroundTask]struct{}) {
	s.mutex.Lock()
	tasks := slices.Collect(maps.Keys(*set))
	s.mutex.Unlock()
	for _, task := range tasks {
		<-task.done
	}
}
