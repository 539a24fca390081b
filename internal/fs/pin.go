package fs

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs/locktable"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// pinConcurrency bounds the pins that one session adds or releases at once.
const pinConcurrency = 32

// Pin rounds begin at multiples of roundAlignment on the wall clock. The heartbeats that follow
// them then share their syncs with the syncs of other clients, as far as the clocks agree.
const roundAlignment = 50 * time.Millisecond

// startPinRound begins to pass epoch, whose read has just ended generation, unless an
// earlier round is still running. The result is closed when the new round ends.
func (f *FileSystem) startPinRound(ctx context.Context, epoch int64, generation uint64) <-chan struct{} {
	finished := make(chan struct{})
	if f.session.isPinRoundRunning.Swap(true) {
		return finished
	}
	f.background.Go(func() {
		defer close(finished)
		defer f.session.isPinRoundRunning.Store(false)
		if err := f.runPinRound(ctx, generation); err == nil {
			f.session.passedEpoch.Store(epoch)
		} else if ctx.Err() == nil {
			f.logger.Warn("could not update the pins of open files, which delays their reclamation", "session", f.session.id.Load(), "error", err)
		}
	})
	return finished
}

// runPinRound pins the inodes that have been open since generation or earlier,
// and releases the pins of closed ones.
func (f *FileSystem) runPinRound(ctx context.Context, generation uint64) error {
	if !clock.Sleep(ctx, pinDelay+roundAlignment-time.Duration(time.Now().UnixNano())%roundAlignment) {
		return ctx.Err()
	}
	var workers errgroup.Group
	workers.SetLimit(pinConcurrency)
	for _, open := range f.openTable.listUnsettled(f.session.id.Load(), generation) {
		workers.Go(func() error {
			return open.runExclusively(ctx, func(ctx context.Context) error { return f.settleInode(ctx, open) })
		})
	}
	return workers.Wait()
}

// settleInode needs the inode's semaphore.
func (f *FileSystem) settleInode(ctx context.Context, open *openInode) error {
	sessionID, isClosed := f.openTable.beginUnpin(open)
	if !isClosed {
		if _, err := f.pinInode(ctx, open); err != nil {
			return err
		}
		return f.releaseScheduledLocks(ctx, open)
	}
	// Maintenance releases the pins of an expired session.
	if sessionID == f.session.id.Load() {
		if err := f.waitForGuardedChanges(ctx, open); err != nil {
			return err
		}
		if err := f.releasePin(ctx, sessionID, open.inode); err != nil {
			return err
		}
	}
	f.openTable.finishUnpin(open)
	return nil
}

// pinInode returns the session that has pinned open. It needs the inode's semaphore.
func (f *FileSystem) pinInode(ctx context.Context, open *openInode) (uint64, error) {
	for {
		sessionID := f.session.id.Load()
		if !f.openTable.beginPin(open, sessionID) {
			return sessionID, nil
		}
		isLive, isWritten, err := f.addPin(ctx, sessionID, open.inode)
		if err != nil {
			return 0, err
		}
		if isLive {
			// The creation of an open inode may still be in flight. A later round then pins it.
			if isWritten {
				f.openTable.finishPin(open)
			}
			return sessionID, nil
		}
		if err := f.renewSession(ctx, sessionID); err != nil {
			return 0, err
		}
	}
}

// addPin indexes the pin, writes it, and then reports whether sessionID is still
// live. If it is, the removal of the session will find the pin. If not, the pin may
// have come after that removal: it then guards no lock, and the reclaimer releases it.
//
// One transaction would need no such case. But it would hold a lock on the inode while it
// waits for the session's range, and an overload there would spread to every open file.
func (t *transactor) addPin(ctx context.Context, sessionID, inode uint64) (isLive, isWritten bool, err error) {
	group := schema.GetSessionGroup(sessionID)
	// The index is complete once the session has ended, because it cannot grow without the heartbeat key.
	if _, err := t.kv.Commit(ctx, &wire.Transaction{AnchorGroup: group, Operations: []*wire.Operation{
		kvclient.Check(group, schema.HeartbeatKey(sessionID), kvclient.Exists()),
		kvclient.Put(group, schema.PinIndexKey(sessionID, inode), &wire.Value{}).WithGuards(kvclient.IsAbsent()),
	}}); err != nil {
		return false, false, kvclient.IgnoreConditionError(err)
	}
	// An inode that does not exist gets no pin, because no reclaimer would visit it.
	outcome, err := t.kv.Commit(ctx, &wire.Transaction{AnchorGroup: inode, Operations: []*wire.Operation{
		kvclient.Check(inode, schema.AccessKey(), kvclient.Exists()),
		kvclient.Put(inode, schema.PinKey(sessionID), &wire.Value{}),
		buildPinChangeNotice(inode),
	}})
	if isWritten = err == nil; isWritten {
		t.cache.recordValue(makeStoreKey(inode, schema.PinKey(sessionID)), &wire.Value{Timestamp: outcome.Timestamp})
	} else if !isConditionError(err) {
		return false, false, err
	}
	isLive, err = isSessionLive(ctx, t.kv, sessionID)
	return isLive, isWritten, err
}

// buildPinChangeNotice fails a reclamation that has read the pins before this
// change, and makes maintenance examine the orphan again.
func buildPinChangeNotice(inode uint64) *wire.Operation {
	return kvclient.Update(inode, schema.OrphanKey(), kvclient.SetFieldToTimestamp(schema.OrphanFieldTimestamp)).WithGuards(kvclient.Exists()).WithMark()
}

// removePin removes a pin together with the session's locks on inode.
func (t *transactor) removePin(ctx context.Context, sessionID, inode uint64) error {
	_, err := t.runTransaction(ctx, inode, func(a *attempt) error {
		endsWithSession := kvclient.FieldAtMost(wire.SubscriberFieldExtension, int64(wire.MaxSubscriptionExtension))
		unregister := kvclient.Delete(inode, schema.SubscriberKey(sessionID)).WithGuards(endsWithSession)
		a.addMutations(kvclient.Delete(inode, schema.PinKey(sessionID)), unregister, buildPinChangeNotice(inode))
		_, _, err := a.updateLockTable(inode, func(table locktable.Table) (locktable.Table, error) {
			return table.RemoveSession(sessionID), nil
		})
		return err
	})
	return err
}

// releasePin is removePin, followed by the removal of the session's tickets and of the pin's index key.
func (t *transactor) releasePin(ctx context.Context, sessionID, inode uint64) error {
	if err := t.removePin(ctx, sessionID, inode); err != nil {
		return err
	}
	if err := t.deleteLockTickets(ctx, sessionID, inode); err != nil {
		return err
	}
	unindex := kvclient.Delete(schema.GetSessionGroup(sessionID), schema.PinIndexKey(sessionID, inode))
	_, err := t.kv.Commit(ctx, &wire.Transaction{AnchorGroup: unindex.Group, Operations: []*wire.Operation{unindex}})
	return err
}
