package fs

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// SessionTable acts on the sessions of other clients, for package maintenance.
type SessionTable struct {
	transactor *transactor
}

// NewSessionTable returns a SessionTable, which holds no resources.
func NewSessionTable(client *kvclient.Client) *SessionTable {
	return &SessionTable{newTransactor(client)}
}

// ReadEpoch returns the value of schema.EpochKey.
func (t *SessionTable) ReadEpoch(ctx context.Context) (*wire.Value, error) {
	return readEpoch(ctx, t.transactor.kv)
}

// IsSessionLive reports whether sessionID has not ended.
func (t *SessionTable) IsSessionLive(ctx context.Context, sessionID uint64) (bool, error) {
	return isSessionLive(ctx, t.transactor.kv, sessionID)
}

// EndSession ends sessionID if condition holds for its heartbeat key. condition must imply that the key exists.
func (t *SessionTable) EndSession(ctx context.Context, sessionID uint64, condition *wire.Condition) error {
	return endSession(ctx, t.transactor.kv, sessionID, condition)
}

// ReleasePin removes the pin of sessionID on inode, together with its locks there.
func (t *SessionTable) ReleasePin(ctx context.Context, sessionID, inode uint64) error {
	return t.transactor.releasePin(ctx, sessionID, inode)
}

// RemoveEndedSession releases the pins and locks of a session that has ended, and then its last key.
func (t *SessionTable) RemoveEndedSession(ctx context.Context, sessionID uint64) error {
	group := schema.GetSessionGroup(sessionID)
	err := t.transactor.kv.VisitPrefix(ctx, group, schema.PinIndexPrefix(sessionID), func(rows []*wire.Row) error {
		var workers errgroup.Group
		workers.SetLimit(pinConcurrency)
		for _, row := range rows {
			workers.Go(func() error { return t.ReleasePin(ctx, sessionID, schema.ParseTrailingID(row.Key)) })
		}
		return workers.Wait()
	})
	if err != nil {
		return err
	}
	_, err = t.transactor.kv.CommitIdempotent(ctx, kvclient.Delete(group, schema.EndedSessionKey(sessionID)))
	return err
}
