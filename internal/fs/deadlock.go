package fs

// A process that waits for a record lock while it holds another stores a wait record in the group of its session.
// It then searches the lock tables and the older records for a cycle, so that only the youngest wait of a cycle fails.
//
// A record can outlive its wait. The searcher therefore deletes the records of a cycle, in a transaction that also
// confirms the tables. Only a call that is still waiting stores its record again, so if all of them return,
// the cycle existed at that commit. See journal/bugs/k35-deadlocks-of-record-locks.md.

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nereidfs/nereid/internal/base/backoff"
	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs/locktable"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// deadlockSearchBackoff gives the intervals between the searches of one call.
var deadlockSearchBackoff = backoff.Exponential{Initial: 125 * time.Millisecond, Max: 2 * time.Second}

// restartTimeout allows for the signal handler between an interrupted call and its restart.
const restartTimeout = 125 * time.Millisecond

var errDeadlock = fmt.Errorf("the holder of the lock waits for a lock of the caller: %w", syscall.EDEADLK)

// lockWait is a wait record.
type lockWait struct {
	key     []byte
	inode   uint64
	request locktable.Lock
	// table is the lock table of inode, as a search has read it.
	table *wire.Value
}

func (w lockWait) getGroup() uint64 { return schema.GetSessionGroup(w.request.Owner.SessionID) }

// recordLockOwners is a recent set of this client's owners that hold a record lock. Building it visits every open inode.
type recordLockOwners struct {
	mutex     sync.Mutex
	owners    map[locktable.Owner]bool
	buildTime time.Time
}

// hasOwner reports whether owner is in owners.
func (r *recordLockOwners) hasOwner(table *openTable, owner locktable.Owner) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if time.Since(r.buildTime) >= deadlockSearchBackoff.Initial {
		r.owners, r.buildTime = map[locktable.Owner]bool{}, time.Now()
		table.mutex.Lock()
		defer table.mutex.Unlock()
		for _, open := range table.inodes {
			for _, holder := range open.holders {
				r.owners[holder.owner] = true
			}
		}
	}
	return r.owners[owner]
}

// lockCall holds the arguments of a blocking SetLock.
type lockCall struct {
	file *File
	lock Lock
}

// deadlockDetection is the state of the searches of one wait. A call that a signal has restarted continues them.
type deadlockDetection struct {
	lockCall
	// searchLock guards the other fields, because a search can outlast its call.
	searchLock   *semaphore.Weighted
	wait         lockWait
	mayBeStored  bool
	deletedCycle []lockWait
	// searchTime is the end of the last of searchCount searches, or the start of the call.
	searchTime  time.Time
	searchCount int
}

// suspendedDetection has a new address after each interruption.
type suspendedDetection struct{ *deadlockDetection }

// resumeDetection returns the detection of the same call if the call has just been interrupted, or a new one. endCall must follow.
func (file *File) resumeDetection(lock Lock) *deadlockDetection {
	call := lockCall{file, lock}
	if suspended, isSuspended := file.open.lockWaiters.suspendedDetections.LoadAndDelete(call); isSuspended {
		return suspended.(*suspendedDetection).deadlockDetection
	}
	return &deadlockDetection{lockCall: call, searchLock: semaphore.NewWeighted(1), searchTime: time.Now()}
}

// endCall ends the wait, unless the call has been interrupted and returns within restartTimeout.
func (d *deadlockDetection) endCall(isInterrupted bool) {
	detections, suspended := &d.file.open.lockWaiters.suspendedDetections, &suspendedDetection{d}
	if !isInterrupted {
		go d.deleteWait()
	} else if _, hasOther := detections.LoadOrStore(d.lockCall, suspended); hasOther {
		go d.deleteWait()
	} else {
		time.AfterFunc(restartTimeout, func() {
			if detections.CompareAndDelete(d.lockCall, suspended) {
				d.deleteWait()
			}
		})
	}
}

func (d *deadlockDetection) deleteWait() {
	if d.searchLock.Acquire(context.Background(), 1) == nil && d.mayBeStored {
		d.file.fileSystem.kv.CommitInBackground(kvclient.Delete(d.wait.getGroup(), d.wait.key))
	}
}

// waitForDeadlock returns true once the wait is proven to be in a cycle, and false when callContext ends.
// A search that is due by then still gets restartTimeout, because signals can be more frequent than its requests.
func (d *deadlockDetection) waitForDeadlock(callContext context.Context) bool {
	ctx, cancel := context.WithCancel(context.WithoutCancel(callContext))
	defer cancel()
	defer context.AfterFunc(callContext, func() { time.AfterFunc(restartTimeout, cancel) })()
	if d.searchLock.Acquire(ctx, 1) != nil {
		return false
	}
	defer d.searchLock.Release(1)
	f := d.file.fileSystem
	if d.wait.key == nil {
		d.wait = lockWait{inode: d.file.GetInode(), request: d.lock.makeRequest(f.session.id.Load())}
		d.wait.key = schema.LockWaitKey(d.wait.request.Owner.SessionID, d.lock.Owner, f.kv.NewTimestamp(), rand.Uint64())
	}
	for ; d.waitForNextSearch(callContext); d.searchTime, d.searchCount = time.Now(), d.searchCount+1 {
		if !f.recordLockOwners.hasOwner(f.openTable, d.wait.request.Owner) {
			continue
		}
		if d.mayBeStored = true; f.storeWait(ctx, d.wait) != nil {
			continue
		}
		search := cycleSearch{kv: f.kv, origin: d.wait, visited: map[locktable.Owner]bool{}}
		switch cycle := search.findCycle(ctx, d.wait); {
		case cycle == nil:
		case slices.EqualFunc(cycle, d.deletedCycle, func(found, deleted lockWait) bool { return bytes.Equal(found.key, deleted.key) }):
			return true
		case f.deleteCycle(ctx, cycle) == nil:
			d.deletedCycle = cycle
		}
	}
	return false
}

// waitForNextSearch reports whether the next search became due before ctx ended.
func (d *deadlockDetection) waitForNextSearch(ctx context.Context) bool {
	delay := deadlockSearchBackoff.GetDelay(d.searchCount) - time.Since(d.searchTime)
	return delay <= 0 || clock.Sleep(ctx, delay)
}

// storeWait stores wait unless it exists. The commit applies at most once, because a repetition could follow the end of the wait.
func (f *FileSystem) storeWait(ctx context.Context, wait lockWait) error {
	group := wait.getGroup()
	if stored, err := f.kv.Get(ctx, group, wait.key); err != nil || stored != nil {
		return err
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	_, err := f.kv.Commit(ctx, &wire.Transaction{AnchorGroup: group, Operations: []*wire.Operation{
		kvclient.Check(group, schema.HeartbeatKey(wait.request.Owner.SessionID), kvclient.Exists()),
		kvclient.Put(group, wait.key, &wire.Value{Fields: []int64{schema.LockWaitFieldInode: int64(wait.inode)}, Data: locktable.Table{wait.request}.Encode()}),
	}})
	return err
}

// deleteCycle deletes the records of cycle but the first, unless one of its lock tables has changed.
func (f *FileSystem) deleteCycle(ctx context.Context, cycle []lockWait) error {
	var operations []*wire.Operation
	for index, wait := range cycle {
		operations = append(operations, kvclient.Check(wait.inode, schema.LockTableKey(), kvclient.IsUnchanged(wait.table)))
		if index > 0 {
			operations = append(operations, kvclient.Delete(wait.getGroup(), wait.key))
		}
	}
	_, err := f.kv.Commit(ctx, &wire.Transaction{AnchorGroup: cycle[0].inode, Operations: operations})
	return err
}

// cycleSearch is a depth-first search for the owner of origin. It skips what it cannot read.
type cycleSearch struct {
	kv      *kvclient.Client
	origin  lockWait
	visited map[locktable.Owner]bool
}

// findCycle returns wait and the waits through which it depends on a lock of the origin's owner, or nil.
func (s cycleSearch) findCycle(ctx context.Context, wait lockWait) []lockWait {
	wait.table, _ = s.kv.Get(ctx, wait.inode, schema.LockTableKey())
	table, _ := locktable.Decode(wait.table.GetData())
	for index, held := range table {
		if s.visited[held.Owner] || table[index:index+1].FindConflict(wait.request) == nil {
			continue
		}
		if held.Owner == s.origin.request.Owner {
			return []lockWait{wait}
		}
		s.visited[held.Owner] = true
		for _, next := range s.listOlderWaits(ctx, held.Owner) {
			if remainder := s.findCycle(ctx, next); remainder != nil {
				return append([]lockWait{wait}, remainder...)
			}
		}
	}
	return nil
}

func (s cycleSearch) listOlderWaits(ctx context.Context, owner locktable.Owner) (waits []lockWait) {
	_ = s.kv.VisitPrefix(ctx, schema.GetSessionGroup(owner.SessionID), schema.OwnerLockWaitPrefix(owner.SessionID, owner.ID), func(rows []*wire.Row) error {
		for _, row := range rows {
			if requests, _ := locktable.Decode(row.Value.GetData()); len(requests) == 1 && schema.IsLockWaitOlder(row.Key, s.origin.key) {
				waits = append(waits, lockWait{key: row.Key, inode: uint64(row.Value.GetField(schema.LockWaitFieldInode)), request: requests[0]})
			}
		}
		return nil
	})
	return waits
}

// deleteLockWaits removes the wait records of a session that has ended.
func (t *transactor) deleteLockWaits(ctx context.Context, sessionID uint64) error {
	group := schema.GetSessionGroup(sessionID)
	return t.kv.VisitPrefix(ctx, group, schema.LockWaitPrefix(sessionID), func(rows []*wire.Row) error {
		var deletions []*wire.Operation
		for _, row := range rows {
			deletions = append(deletions, kvclient.Delete(group, row.Key))
		}
		return t.kv.CommitByGroup(ctx, deletions)
	})
}
