package kvserver

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	sweepInterval = 500 * time.Millisecond
	// recoveryDelay is the age at which the sweep takes over a lock or a commit record from its coordinator.
	recoveryDelay = 3 * time.Second
	// maxParallelSweeps limits the ranges that have background work in progress.
	maxParallelSweeps = 16
	// maxRecoveryCount limits the locks and commit records of one range in one sweep.
	maxRecoveryCount = 256
)

// maintenanceState is what a replica's sweeps remember.
type maintenanceState struct {
	// isRunning is true from the planning of a sweep until its tasks end. Whoever sets it owns the next fields.
	isRunning atomic.Bool
	// floorCandidate is above the range's timestamp at the time of the sample. It becomes
	// the floor after wire.OutcomeRetention, so no clock offset can shorten that retention.
	floorCandidate clockSample
	// unsplittableBytes is the size at which the range last proved to be a single group.
	unsplittableBytes int64
	// releaseTimestamp is the wire.RangeSnapshots.ReleaseTimestamp of the last complete release.
	releaseTimestamp int64
	// The range has had lastGroup as its bound since boundsTime, as far as this replica has led it.
	lastGroup  uint64
	boundsTime time.Time

	// These have their own mutexes.
	retainedSizes retainedSizeCache
	requests      runningRequests

	mutex sync.Mutex
	// resolvedAttempts are the commit records that the next sweep deletes.
	resolvedAttempts []*wire.RequestID
}

func (m *maintenanceState) addResolvedAttempt(id *wire.RequestID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.resolvedAttempts = append(m.resolvedAttempts, id)
}

func (m *maintenanceState) takeResolvedAttempts() []*wire.RequestID {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	ids := m.resolvedAttempts
	m.resolvedAttempts = nil
	return ids
}

// sweepLimits are the thresholds of one sweep over all ranges.
type sweepLimits struct {
	// Locks, commit records, holds and delegations that are older than these timestamps are abandoned.
	recoveryTimestamp, holdTimestamp, delegationTimestamp int64
	dataSplitBytes, deferredSplitBytes                    int64
	isSaturated                                           bool
}

type sweepTask func(ctx context.Context) error

// runSweeps starts the background work of the ranges that this node leads. Finding
// that a range has none takes a few comparisons, and no engine access or message.
func (s *Store) runSweeps(ctx context.Context) {
	slots := semaphore.NewWeighted(maxParallelSweeps)
	ticker := time.NewTicker(sweepInterval)
	defer ticker.Stop()
	for {
		s.clock.recordSample()
		s.leases.DropExpired()
		s.leaseProxy.DropIdle()
		limits := sweepLimits{
			recoveryTimestamp:   s.clock.getPastTimestamp(recoveryDelay),
			holdTimestamp:       s.clock.getPastTimestamp(holdTimeout),
			delegationTimestamp: s.clock.getPastTimestamp(activityTimeout),
			dataSplitBytes:      s.getDataSplitBytes(),
			deferredSplitBytes:  s.getDeferredSplitBytes(),
			isSaturated:         s.payloadServer.GetReceiver().GetPressure().IsSaturated(),
		}
		for _, replica := range s.host.ListReplicas() {
			getRangeServer(replica).GetCache().DropUnused()
			getRangeServer(replica).removeExpiredRegistrations()
			if replica.IsLeader() {
				getRangeServer(replica).startSweep(limits, slots)
			}
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

func (r *rangeServer) startSweep(limits sweepLimits, slots *semaphore.Weighted) {
	// Clients must have had the time to renew their holds, and the outcomes that record their heartbeats.
	mayExpire := r.isContinuouslyAvailable()
	if !mayExpire {
		limits.holdTimestamp = 0
	}
	if !r.maintenance.isRunning.CompareAndSwap(false, true) {
		return
	}
	var tasks []sweepTask
	err := r.replica.View(func(descriptor *wire.RangeDescriptor) error {
		tasks = append(r.planRecovery(descriptor.FirstGroup, limits), r.planCollection(descriptor, mayExpire), r.planRelease(descriptor), r.planSplit(descriptor, limits))
		return nil
	})
	if tasks = slices.DeleteFunc(tasks, func(task sweepTask) bool { return task == nil }); err != nil || len(tasks) == 0 {
		r.maintenance.isRunning.Store(false)
		return
	}
	r.store.startTask(func(ctx context.Context) {
		defer r.maintenance.isRunning.Store(false)
		if slots.Acquire(ctx, 1) != nil {
			return
		}
		defer slots.Release(1)
		var workers errgroup.Group
		workers.SetLimit(maxParallelParticipants)
		for _, task := range tasks {
			workers.Go(func() error { return task(ctx) })
		}
		if err := workers.Wait(); err != nil && !errors.Is(err, context.Canceled) {
			r.store.logger.Debug("range maintenance will be retried", "range_id", r.replica.GetDescriptor().RangeId, "error", err)
		}
	})
}

// planRecovery returns the tasks that finish what coordinators and clients have left behind.
func (r *rangeServer) planRecovery(firstGroup uint64, limits sweepLimits) []sweepTask {
	tasks := r.planRevocations(limits.delegationTimestamp)
	propose := func(command *wire.Command) {
		tasks = append(tasks, func(ctx context.Context) error {
			_, err := r.proposeCommand(ctx, command)
			return err
		})
	}
	if ids := r.maintenance.takeResolvedAttempts(); len(ids) > 0 {
		propose(&wire.Command{Group: firstGroup, Body: &wire.Command_Forget{Forget: &wire.ForgetCommand{AttemptIds: ids}}})
	}
	for _, hold := range r.GetState().Holds {
		if hold.RenewalTimestamp < limits.holdTimestamp {
			tasks = append(tasks, r.planHoldExpiry(firstGroup, hold.HoldId))
		}
	}
	for record := range r.ListCommitRecords() {
		if record.Timestamp < limits.recoveryTimestamp && len(tasks) < maxRecoveryCount {
			tasks = append(tasks, func(ctx context.Context) error { return r.completeAttempt(ctx, record, true) })
		}
	}
	for lock := range r.ListLocks() {
		if lock.Timestamp < limits.recoveryTimestamp && len(tasks) < maxRecoveryCount {
			tasks = append(tasks, func(ctx context.Context) error { return r.store.pushLock(ctx, lock, youngestRequestID) })
		}
	}
	return tasks
}

// planCollection returns the task that deletes old outcomes and versions, or nil if none is due.
func (r *rangeServer) planCollection(descriptor *wire.RangeDescriptor, mayExpire bool) sweepTask {
	now, candidate := r.store.clock.source.ReadMonotonic(), r.maintenance.floorCandidate
	if r.GetState().GarbageTimestamp == 0 || candidate.timestamp != 0 && (!mayExpire || now-candidate.time < wire.OutcomeRetention) {
		return nil
	}
	r.maintenance.floorCandidate = clockSample{timestamp: r.GetState().Timestamp + 1, time: now}
	if candidate.timestamp == 0 {
		return nil
	}
	state := r.GetState().CloneVT()
	floor := r.maintenance.requests.limitFloor(state.Floor, candidate.timestamp)
	return func(ctx context.Context) (err error) {
		for collect := (&wire.CollectCommand{Floor: floor}); ; {
			if collect.ResumeKey, err = skipSnapshotVersions(r.store.engine, descriptor, state, collect.ResumeKey); err != nil {
				return err
			}
			if err := r.store.paceTransactions(ctx, r.replica.GetDescriptor(), collectionTransactionCount); err != nil {
				return err
			}
			result, err := r.proposeCommand(ctx, &wire.Command{Group: descriptor.FirstGroup, Body: &wire.Command_Collect{Collect: collect}})
			if err != nil || result.ResumeKey == nil {
				return err
			}
			collect.ResumeKey = result.ResumeKey
		}
	}
}
