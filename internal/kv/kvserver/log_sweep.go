package kvserver

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/kv/replication"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// idleLogTimeout is the time without an append after which the holder of a log counts as dead.
	idleLogTimeout = 5 * time.Second
	// For a change of voters, a holder has logStopTimeout to stop its records, and logReturnTimeout to commit them.
	logStopTimeout   = 800 * time.Millisecond
	logReturnTimeout = 10 * time.Second
	// logCatchUpInterval separates two tests of whether a copied disk has applied the keys of its old logs.
	logCatchUpInterval = 50 * time.Millisecond
)

// CountLogs returns the number of logs of which the node has a key or a row.
func (s *Store) CountLogs() int {
	keys := map[wire.LogKey]bool{}
	for _, replica := range s.listDataReplicas() {
		_ = visitLogKeys(replica, func(row *wire.LockRow) { keys[row.Log.GetKey()] = true })
	}
	for _, log := range s.logs.ListLogs() {
		keys[log.GetKey()] = true
	}
	return len(keys)
}

func (s *Store) listDataReplicas() []*replication.Replica {
	return slices.DeleteFunc(s.host.ListReplicas(), func(replica *replication.Replica) bool {
		return replica.GetDescriptor().LastGroup < wire.FirstDataGroup
	})
}

// visitLogKeys calls visit under the read lock of replica. It fails if replica is removed or lacks rows.
func visitLogKeys(replica *replication.Replica, visit func(*wire.LockRow)) error {
	return replica.View(func(*wire.RangeDescriptor) error {
		for row := range getRangeServer(replica).ListLogs() {
			visit(row)
		}
		return nil
	})
}

// catchUpLogs ends the period after a start in which a log without a row may be older than that start.
// A copied disk may lack even the keys of logs that the node has served, so it first applies and admits them.
func (s *Store) catchUpLogs(ctx context.Context) {
	select {
	case <-ctx.Done():
		return
	case <-s.host.LogsCaughtUp():
	}
	requiredIndexes := map[*replication.Replica]uint64{}
	admitOldLogs := func(replica *replication.Replica) (isComplete bool) {
		// A new leader may replace the uncommitted end of the Raft log with a shorter one.
		if index, isKnown := requiredIndexes[replica]; !isKnown || replica.GetPosition().LastIndex < index {
			requiredIndexes[replica] = replica.GetPosition().LastIndex
		}
		return replica.GetStatus().AppliedIndex >= requiredIndexes[replica] && visitLogKeys(replica, s.admitLogRow) == nil
	}
	for s.logs.IsCopy() {
		// The second listing detects a split that has moved keys to a replica that the first lacks.
		replicas := s.listDataReplicas()
		if len(slices.DeleteFunc(slices.Clone(replicas), admitOldLogs)) == 0 && slices.Equal(replicas, s.listDataReplicas()) {
			break
		}
		if !clock.Sleep(ctx, logCatchUpInterval) {
			return
		}
	}
	s.logs.EndCatchUp()
}

// logSweeper ends the logs that are idle or delay a move, and drops the rows of closed ones.
type logSweeper struct {
	store *Store
	// moveTimes holds when each log that delays a move was first seen to.
	moveTimes map[wire.LogKey]time.Time
	// busyKeys holds the wire.LogKey of each running task.
	busyKeys sync.Map
}

func (s *Store) runLogSweeps(ctx context.Context) {
	sweeper := &logSweeper{store: s}
	for clock.Sleep(ctx, sweepInterval) {
		s.payloads.SetPromisedBytes(s.space.delegations.recountDelegations(s.listDelegations))
		s.busyLocalities.countStreams(s.listDelegations())
		sweeper.dropClosedLogs()
		sweeper.endOverdueLogs()
	}
}

// startTask runs task unless another one is running for log. The next sweep repeats a task that fails.
func (w *logSweeper) startTask(log *wire.LogDescriptor, task func(context.Context, *wire.LogDescriptor) error) {
	if _, isBusy := w.busyKeys.LoadOrStore(log.GetKey(), true); isBusy {
		return
	}
	w.store.startTask(func(ctx context.Context) {
		defer w.busyKeys.Delete(log.GetKey())
		if err := task(ctx, log); err != nil {
			w.store.logger.Debug("maintenance of a delegation's log will be retried", "anchor_group", log.AnchorGroup, "error", err)
		}
	})
}

func (w *logSweeper) dropClosedLogs() {
	for _, log := range w.store.logs.ListLogs() {
		// The log has a row, so the node has applied its opening.
		if key := w.store.admitLog(log); key.isClosed {
			w.store.logs.DropLog(log.GetKey(), true)
		} else if !key.isOpen {
			w.startTask(log, w.dropIfClosed)
		}
	}
}

// dropIfClosed asks the leader, because a node that has missed a split lacks a replica while it is still a voter.
func (w *logSweeper) dropIfClosed(ctx context.Context, log *wire.LogDescriptor) error {
	current, err := w.store.logClient.FindLog(ctx, log)
	if err == nil && current == nil {
		w.store.logs.DropLog(log.GetKey(), false)
	}
	return err
}

func (w *logSweeper) endOverdueLogs() {
	previousMoveTimes := w.moveTimes
	w.moveTimes = map[wire.LogKey]time.Time{}
	for _, replica := range w.store.listDataReplicas() {
		if !replica.IsLeader() {
			continue
		}
		_ = visitLogKeys(replica, func(row *wire.LockRow) {
			w.store.admitLogRow(row)
			key := row.Log.GetKey()
			moveTime, wasMoving := previousMoveTimes[key]
			if !wasMoving {
				moveTime = time.Now()
			}
			if !replica.GetDescriptor().AcceptsLogs() {
				w.moveTimes[key] = moveTime
			}
			isMoveOverdue := w.store.logs.GetRecordTime(key).Sub(moveTime) >= logStopTimeout || time.Since(moveTime) >= logReturnTimeout
			if isMoveOverdue || w.store.logs.GetIdleDuration(key) >= idleLogTimeout {
				w.startTask(row.Log, w.endLog)
			}
		})
	}
}

// endLog makes the anchor revoke or refuse the delegation, and then closes its log.
func (w *logSweeper) endLog(ctx context.Context, log *wire.LogDescriptor) error {
	outcome, err := w.store.router.Settle(ctx, log.AnchorGroup, log.DelegationId, false)
	if err != nil || outcome.Status == wire.Outcome_IN_PROGRESS {
		return err
	}
	return w.store.logClient.CloseLog(ctx, log)
}
