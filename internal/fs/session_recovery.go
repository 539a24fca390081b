package fs

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs/locktable"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// sessionNoticeDelay is the time in which a connected client finds that its session has ended.
const sessionNoticeDelay = 2 * heartbeatInterval

// recoveryFence is what a client knows of the sessions that a recovery has ended.
type recoveryFence struct {
	// epoch is the last schema.EpochFieldRecovery that the client has read.
	epoch atomic.Int64
	// removedEpoch equals epoch once those sessions have no pin left.
	removedEpoch atomic.Int64
}

// EndAllSessions precedes the recovery of a metadata range, whose pins and locks may go back. A client never compares
// them with its open files again, but a new session has no lock, and pins every open file. It returns when the clients have noticed.
func (t *SessionTable) EndAllSessions(ctx context.Context) error {
	client := t.transactor.kv
	sessionIDs, err := listSessions(ctx, client, schema.HeartbeatPrefix())
	if err != nil || len(sessionIDs) == 0 {
		return err
	}
	for _, sessionID := range sessionIDs {
		// Each client gets a whole timeout from the end of its own session.
		if err := t.raiseRecoveryEpoch(ctx); err != nil {
			return err
		}
		fields := []int64{schema.EndedSessionFieldWasLive: 1}
		if err := kvclient.IgnoreConditionError(endSession(ctx, client, sessionID, kvclient.Exists(), fields...)); err != nil {
			return err
		}
	}
	clock.Sleep(ctx, sessionNoticeDelay)
	return ctx.Err()
}

func (t *SessionTable) raiseRecoveryEpoch(ctx context.Context) error {
	epoch, err := t.ReadEpoch(ctx)
	recoveryEpoch := epoch.GetField(schema.EpochFieldCurrent) + schema.SessionTimeoutEpochs
	if err == nil && epoch.GetField(schema.EpochFieldRecovery) < recoveryEpoch {
		_, err = t.transactor.kv.CommitIdempotent(ctx, kvclient.Update(schema.EpochGroup, schema.EpochKey(), kvclient.RaiseField(schema.EpochFieldRecovery, recoveryEpoch)).WithMark())
	}
	return err
}

// WaitForSubscriptions precedes the removal of a session whose schema.EndedSessionKey has the value ended.
// A client relies on its subscriber keys for minSessionLifetime after a heartbeat, and only an expiry comes later than that.
func WaitForSubscriptions(ctx context.Context, ended *wire.Value) error {
	if ended.GetField(schema.EndedSessionFieldWasLive) != 0 {
		clock.Sleep(ctx, schema.SessionTimeoutEpochs*time.Second)
	}
	return ctx.Err()
}

// listSessions returns the sessions that have a key with prefix, which is schema.HeartbeatPrefix or schema.EndedSessionPrefix.
func listSessions(ctx context.Context, client *kvclient.Client, prefix []byte) (sessionIDs []uint64, _ error) {
	for index := range schema.SessionGroupCount {
		err := client.VisitPrefix(ctx, schema.FirstSessionGroup+index, prefix, func(rows []*wire.Row) error {
			for _, row := range rows {
				sessionIDs = append(sessionIDs, schema.ParseTrailingID(row.Key))
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return sessionIDs, nil
}

// fenceEndedSessions precedes a lock on inode. Only a pin fences the changes of a lock's holder, and
// a recovery can lose the lock and keep that pin, until maintenance has removed the ended session.
func (f *FileSystem) fenceEndedSessions(ctx context.Context, inode uint64) error {
	recoveryEpoch := f.session.recovery.epoch.Load()
	if recoveryEpoch == f.session.recovery.removedEpoch.Load() {
		return nil
	}
	// EndAllSessions raises the epoch before each session that it ends, so the list is complete once that epoch has passed.
	isListComplete := f.session.passedEpoch.Load() >= recoveryEpoch
	sessionIDs, err := listSessions(ctx, f.kv, schema.EndedSessionPrefix())
	if err != nil {
		return err
	}
	if len(sessionIDs) == 0 {
		if isListComplete {
			f.session.recovery.removedEpoch.Store(recoveryEpoch)
		}
		return nil
	}
	return f.kv.VisitPrefix(ctx, inode, schema.PinPrefix(), func(rows []*wire.Row) error {
		var deletions []*wire.Operation
		for _, row := range rows {
			if slices.Contains(sessionIDs, schema.ParseTrailingID(row.Key)) {
				deletions = append(deletions, kvclient.Delete(inode, row.Key))
			}
		}
		return f.kv.CommitByGroup(ctx, deletions)
	})
}

// IsSessionLive reports whether sessionID has not ended.
func (t *SessionTable) IsSessionLive(ctx context.Context, sessionID uint64) (bool, error) {
	return isSessionLive(ctx, t.transactor.kv, sessionID)
}

// HasAbandonedLock reports whether inode has a lock of sessionID that neither its client nor the removal of that session will release.
// A recovery leaves one if it brings a lock back, or loses a session.
func (t *SessionTable) HasAbandonedLock(ctx context.Context, sessionID, inode uint64) (bool, error) {
	client, group := t.transactor.kv, schema.GetSessionGroup(sessionID)
	results, err := client.Read(ctx, kvclient.ReadKey(group, schema.HeartbeatKey(sessionID)), kvclient.ReadKey(group, schema.PinIndexKey(sessionID, inode)))
	if err != nil || results[0].Value != nil || results[1].Value != nil {
		return false, err
	}
	// An index key is deleted only after the locks, so this read must come last.
	value, err := client.Get(ctx, inode, schema.LockTableKey())
	return slices.Contains(ListLockSessions(value), sessionID), err
}

// ListLockSessions returns the distinct sessions in value, which is that of a schema.LockTableKey or nil.
func ListLockSessions(value *wire.Value) (sessionIDs []uint64) {
	table, _ := locktable.Decode(value.GetData()) // The next lock call reports a damaged table.
	for _, lock := range table {
		sessionIDs = append(sessionIDs, lock.Owner.SessionID)
	}
	slices.Sort(sessionIDs)
	return slices.Compact(sessionIDs)
}
