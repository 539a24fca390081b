package simulation

import (
	"context"
	"math"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

var streamLock = fs.Lock{Type: fs.LockWrite, IsFlock: true, Owner: 1, LastOffset: math.MaxInt64}

// takeOverLock ends the session of the writer of target, and takes its lock. Other faults
// rarely get there, because whatever expires a session ends its delegations first.
func (w *streamWorkload) takeOverLock(c *client, target *stream) {
	if c == target.writer || !w.scenario.permitsErrors() {
		return
	}
	if w.endPinningSession(c, target.inode) != nil {
		return
	}
	file, _, err := c.fileSystem.OpenFile(c.ctx, superuser, target.inode, syscall.O_RDONLY)
	if err != nil {
		w.checkError(c, "open", err)
		return
	}
	defer file.Close(c.ctx)
	ctx, cancel := context.WithTimeout(c.ctx, lockWaitTimeout)
	defer cancel()
	err = file.SetLock(ctx, streamLock, true)
	target.isLockLost = err == nil
	w.recordEvent("%s took the lock of %s: %v", c.Name, target.name, err)
}

// endPinningSession ends the first session that has pinned inode, as a recovery ends a live one.
// It releases that pin at once, because the writer finds a new session during the wait of fs.WaitForSubscriptions.
func (s *simulation) endPinningSession(c *client, inode uint64) error {
	results, err := c.KV.Read(c.ctx, kvclient.ScanKeys(inode, schema.PinKey(0), schema.PinKey(math.MaxUint64), 1))
	if err != nil || len(results[0].Rows) == 0 {
		return err
	}
	sessionID := schema.ParseTrailingID(results[0].Rows[0].Key)
	group := schema.GetSessionGroup(sessionID)
	s.availability.mayHaveEndedSession = true
	_, err = c.KV.CommitIdempotent(c.ctx,
		kvclient.Delete(group, schema.HeartbeatKey(sessionID)).WithConditions(kvclient.Exists()),
		kvclient.Put(group, schema.EndedSessionKey(sessionID), &wire.Value{Fields: []int64{schema.EndedSessionFieldWasLive: 1}}).WithMark())
	if err != nil {
		return err
	}
	return fs.NewSessionTable(c.KV).ReleasePin(c.ctx, sessionID, inode)
}
