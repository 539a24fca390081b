package fs

import (
	"context"
	"slices"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs/locktable"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// sessionNoticeDelay is the time in which a connected client finds that its session has ended.
	sessionNoticeDelay = 2 * heartbeatInterval
	// repinDelay is the time in which it then pins its open files under the next session, once their ranges answer.
	repinDelay = 10 * heartbeatInterval
)

// EndAllSessions precedes the recovery of a metadata range, whose pins and locks may go back. A client never compares
// them with its open files again, but a new session has no lock, and pins every open file. It returns when the clients have noticed.
func (t *SessionTable) EndAllSessions(ctx context.Context) error {
	client := t.transactor.kv
	var operations []*wire.Operation
	for index := range schema.SessionGroupCount {
		err := client.VisitPrefix(ctx, schema.FirstSessionGroup+index, schema.HeartbeatPrefix(), func(rows []*wire.Row) error {
			for _, row := range rows {
				ended := &wire.Value{Fields: []int64{schema.EndedSessionFieldHasSuccessor: 1}}
				operations = append(operations, kvclient.Delete(row.Group, row.Key), kvclient.Put(row.Group, schema.EndedSessionKey(schema.ParseTrailingID(row.Key)), ended).WithMark())
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	for pair := range slices.Chunk(operations, 2) {
		if _, err := client.CommitIdempotent(ctx, pair...); err != nil {
			return err
		}
	}
	if len(operations) > 0 {
		clock.Sleep(ctx, sessionNoticeDelay)
	}
	return ctx.Err()
}

// WaitForSuccessor precedes the removal of a session that EndAllSessions has ended, whose pins keep the open files that have no name.
func (t *SessionTable) WaitForSuccessor(ctx context.Context, sessionID uint64) error {
	client := t.transactor.kv
	err := client.VisitPrefix(ctx, schema.GetSessionGroup(sessionID), schema.PinIndexPrefix(sessionID), func(rows []*wire.Row) error {
		for batch := range slices.Chunk(rows, kvclient.MaxBatchLength) {
			reads := make([]*wire.Read, len(batch))
			for index, row := range batch {
				reads[index] = kvclient.ReadKey(schema.ParseTrailingID(row.Key), schema.PinKey(sessionID))
			}
			if _, err := client.Read(ctx, reads...); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil && !clock.Sleep(ctx, repinDelay) {
		return ctx.Err()
	}
	return err
}

// IsPinInUse reports whether sessionID is live, or keeps its pin on inode for a successor. Its removal then releases that pin.
func (t *SessionTable) IsPinInUse(ctx context.Context, sessionID, inode uint64) (bool, error) {
	group := schema.GetSessionGroup(sessionID)
	results, err := t.transactor.kv.Read(ctx,
		kvclient.ReadKey(group, schema.HeartbeatKey(sessionID)), kvclient.ReadKey(group, schema.EndedSessionKey(sessionID)), kvclient.ReadKey(group, schema.PinIndexKey(sessionID, inode)))
	if err != nil {
		return false, err
	}
	return results[0].Value != nil || results[1].Value.GetField(schema.EndedSessionFieldHasSuccessor) != 0 && results[2].Value != nil, nil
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
