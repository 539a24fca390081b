package fs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	heartbeatInterval = 2 * time.Second
	// pinDelay is the least time for which a file stays open before it is pinned.
	// Most files are closed sooner, and cost no commit.
	pinDelay = 500 * time.Millisecond
	// maxPinWait bounds how long a heartbeat waits for its pin round.
	maxPinWait = pinDelay + 500*time.Millisecond
)

// ErrNotFormatted reports that the store answers, and that Format has yet to finish.
var ErrNotFormatted = errors.New("the cluster has no filesystem yet: the log of its first node tells what that node waits for")

// session is this client's registration in the store.
type session struct {
	clientName string
	// id changes when the session has expired and a new one has started.
	id atomic.Uint64
	// renewalMutex serializes the changes of id.
	renewalMutex *clock.CallMutex
	// passedEpoch is the epoch of the last pin round that succeeded.
	passedEpoch atomic.Int64
	// heartbeatTime is the latest start of a heartbeat or a keepalive that succeeded.
	heartbeatTime atomic.Pointer[clock.Instant]
	// isPinRoundRunning keeps the rounds from overlapping.
	isPinRoundRunning atomic.Bool
	limits            quotaLimits
	recovery          recoveryFence
}

func startSession(ctx context.Context, client *kvclient.Client, clientName string) (*session, error) {
	if client.IsReadOnly() {
		clientName = "" // A reader may store no bytes.
	}
	startTime, started := clock.Now(), &session{clientName: clientName, renewalMutex: clock.NewCallMutex()}
	started.limits.conversionEnds, started.limits.refreshMutex = make(chan struct{}, 1), clock.NewCallMutex()
	sessionID, err := started.registerID(ctx, client)
	if err != nil {
		return nil, err
	}
	started.id.Store(sessionID)
	started.heartbeatTime.Store(&startTime)
	return started, nil
}

func (s *session) raiseHeartbeatTime(startTime clock.Instant) {
	for {
		if stored := s.heartbeatTime.Load(); !stored.Before(startTime) || s.heartbeatTime.CompareAndSwap(stored, &startTime) {
			return
		}
	}
}

// registerID stores the heartbeat key of a new session ID, and returns that ID.
func (s *session) registerID(ctx context.Context, client *kvclient.Client) (uint64, error) {
	epoch, err := s.readEpochAndLimits(ctx, client)
	if err != nil {
		return 0, fmt.Errorf("start a session: %w", err)
	}
	sessionID, currentEpoch := client.NewID(), epoch.GetField(schema.EpochFieldCurrent)
	fields := []int64{schema.HeartbeatFieldObservedEpoch: currentEpoch, schema.HeartbeatFieldPassedEpoch: currentEpoch}
	register := kvclient.Put(schema.GetSessionGroup(sessionID), schema.HeartbeatKey(sessionID), &wire.Value{Fields: fields, Data: []byte(s.clientName)})
	// The request ID keeps a late duplicate from reviving the session.
	if _, err := client.Commit(ctx, &wire.Transaction{AnchorGroup: register.Group, Operations: []*wire.Operation{register}}); err != nil {
		return 0, fmt.Errorf("start a session: %w", err)
	}
	return sessionID, nil
}

func readEpoch(ctx context.Context, client *kvclient.Client) (*wire.Value, error) {
	epoch, err := client.Get(ctx, schema.EpochGroup, schema.EpochKey())
	if err == nil && epoch == nil {
		err = ErrNotFormatted
	}
	return epoch, err
}

// readEpochAndLimits is readEpoch that also refreshes s.limits and s.recovery, in the same request.
func (s *session) readEpochAndLimits(ctx context.Context, client *kvclient.Client) (*wire.Value, error) {
	readTime := clock.Now()
	results, err := client.Read(ctx, kvclient.ReadKey(schema.EpochGroup, schema.EpochKey()), kvclient.ReadKey(schema.EpochGroup, schema.QuotaStateKey()))
	if err != nil || results[0].Value == nil {
		return nil, cmp.Or(err, ErrNotFormatted)
	}
	s.recovery.epoch.Store(results[0].Value.GetField(schema.EpochFieldRecovery))
	return results[0].Value, s.limits.storeState(results[1].Value, readTime)
}

// buildHeartbeat takes the generation of handles that ended after the read of observedEpoch.
func (s *session) buildHeartbeat(sessionID uint64, observedEpoch int64, table *openTable, generation uint64) *wire.Operation {
	passedEpoch := s.passedEpoch.Load()
	changes := []*wire.FieldChange{kvclient.RaiseField(schema.HeartbeatFieldObservedEpoch, observedEpoch), kvclient.RaiseField(schema.HeartbeatFieldPassedEpoch, passedEpoch)}
	if passedEpoch < observedEpoch {
		// A late duplicate restores an older list together with its epoch, which is still true.
		changes = append(changes, kvclient.SetField(schema.HeartbeatFieldListedEpoch, observedEpoch))
		var intervals [schema.HeartbeatIntervalCount]schema.InodeInterval
		copy(intervals[:], schema.NewInodeSet(table.listUnpinned(sessionID, generation), len(intervals)))
		for index, interval := range intervals {
			field := uint32(schema.HeartbeatFieldFirstUnpinned + 2*index)
			changes = append(changes, kvclient.SetField(field, int64(interval.FirstInode)), kvclient.SetField(field+1, int64(interval.LastInode)))
		}
	}
	return kvclient.Update(schema.GetSessionGroup(sessionID), schema.HeartbeatKey(sessionID), changes...)
}

// endSession ends sessionID if condition holds for its heartbeat key. condition
// must imply that the key exists, which makes a repetition harmless. fields are those of the schema.EndedSessionKey.
func endSession(ctx context.Context, client *kvclient.Client, sessionID uint64, condition *wire.Condition, fields ...int64) error {
	group := schema.GetSessionGroup(sessionID)
	_, err := client.CommitIdempotent(ctx,
		kvclient.Delete(group, schema.HeartbeatKey(sessionID)).WithConditions(condition),
		kvclient.Put(group, schema.EndedSessionKey(sessionID), &wire.Value{Fields: fields}).WithMark())
	return err
}

// endOwnSession waits for a slow range like any call, but only for heartbeatInterval in an outage.
func endOwnSession(client *kvclient.Client, sessionID uint64) error {
	ctx, cancel := clock.WithSlidingTimeout(context.Background(), heartbeatInterval, func() time.Time {
		if client.ReachesMajority(schema.GetSessionGroup(sessionID)) {
			return time.Now().Add(heartbeatInterval / 4)
		}
		return time.Time{}
	})
	defer cancel()
	return kvclient.IgnoreConditionError(endSession(ctx, client, sessionID, kvclient.Exists()))
}

// isSessionLive reports whether sessionID has not ended. A session that has ended never returns.
func isSessionLive(ctx context.Context, client *kvclient.Client, sessionID uint64) (bool, error) {
	heartbeat, err := client.Get(ctx, schema.GetSessionGroup(sessionID), schema.HeartbeatKey(sessionID))
	return heartbeat != nil, err
}

// renewSession replaces the session expiredID, unless it is live or another caller has replaced it.
func (f *FileSystem) renewSession(ctx context.Context, expiredID uint64) error {
	if err := f.session.renewalMutex.Lock(ctx); err != nil {
		return err
	}
	defer f.session.renewalMutex.Unlock()
	if f.session.id.Load() != expiredID {
		return nil
	}
	if isLive, err := isSessionLive(ctx, f.kv, expiredID); err != nil || isLive {
		return err
	}
	sessionID, err := f.session.registerID(ctx, f.kv)
	if err != nil {
		return err
	}
	f.session.id.Store(sessionID)
	f.dropAttachedPages()
	f.logger.Warn("the session expired, so its locks are lost, and its open unlinked files may be too",
		"expired_session", expiredID, "new_session", sessionID)
	return nil
}

// runHeartbeats keeps the session alive until ctx ends.
func (f *FileSystem) runHeartbeats(ctx context.Context) {
	// The first delay is random, so that clients that start together do not stay in step.
	for delay := rand.N(heartbeatInterval); clock.Sleep(ctx, delay); {
		startTime := time.Now()
		if err := f.sendHeartbeat(ctx); err != nil && ctx.Err() == nil {
			f.logger.Warn("session heartbeat failed", "error", err)
		}
		delay = heartbeatInterval - time.Since(startTime)
	}
}

func (f *FileSystem) sendHeartbeat(ctx context.Context) error {
	startTime := clock.Now()
	epoch, err := f.session.readEpochAndLimits(ctx, f.kv)
	if err != nil {
		return err
	}
	observedEpoch, generation := epoch.GetField(schema.EpochFieldCurrent), f.openTable.endGeneration()
	// A pin round can take as long as the outage of any inode's range, and the heartbeat must not.
	select {
	case <-f.startPinRound(ctx, observedEpoch, generation):
	case <-time.After(maxPinWait):
	}
	sessionID := f.session.id.Load()
	heartbeat := f.session.buildHeartbeat(sessionID, observedEpoch, f.openTable, generation)
	if _, err = f.kv.CommitIdempotent(ctx, heartbeat.WithConditions(kvclient.Exists())); isConditionError(err) {
		return f.renewSession(ctx, sessionID)
	}
	if err == nil {
		f.session.raiseHeartbeatTime(startTime)
	}
	return err
}
