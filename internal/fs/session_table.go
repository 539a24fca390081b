package fs

import (
	"cmp"
	"context"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/nereidfs/nereid/internal/fs/locktable"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// maxPinReleaseCount is the capacity of SessionTable.pinReleases.
const maxPinReleaseCount = 16 * pinConcurrency

// SessionTable acts on the sessions of other clients, for package maintenance.
type SessionTable struct {
	transactor *transactor
	// pinReleases bounds the releases in progress of pins without locks.
	pinReleases *semaphore.Weighted
}

// NewSessionTable returns a SessionTable, which holds no resources.
func NewSessionTable(client *kvclient.Client) *SessionTable {
	return &SessionTable{newTransactor(client), semaphore.NewWeighted(maxPinReleaseCount)}
}

// ReadEpoch returns the value of schema.EpochKey.
func (t *SessionTable) ReadEpoch(ctx context.Context) (*wire.Value, error) {
	return readEpoch(ctx, t.transactor.kv)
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
// Each range proceeds by itself and begins with the locks, so neither the other pins nor an outage delays the locks.
// Only the locks of an inode with a claim wait, for the deletion of the dependent pins (process_fence.go).
func (t *SessionTable) RemoveEndedSession(ctx context.Context, sessionID uint64) error {
	client, group := t.transactor.kv, schema.GetSessionGroup(sessionID)
	var inodes, dependentInodes []uint64
	err := client.VisitPrefix(ctx, group, schema.PinIndexPrefix(sessionID), func(rows []*wire.Row) error {
		for _, row := range rows {
			inodes = append(inodes, schema.ParseTrailingID(row.Key))
			if row.Value.GetField(schema.PinIndexFieldIsDependent) != 0 {
				dependentInodes = append(dependentInodes, inodes[len(inodes)-1])
			}
		}
		return nil
	})
	var ranges errgroup.Group
	if err == nil && len(inodes) > 0 {
		var fence errgroup.Group
		fence.Go(func() error { return t.deletePinKeys(ctx, sessionID, dependentInodes) })
		ranges.Go(fence.Wait)
		err = client.VisitRanges(ctx, inodes[0], inodes[len(inodes)-1], 1, func(_ context.Context, firstGroup, lastGroup uint64) error {
			startIndex, _ := slices.BinarySearch(inodes, firstGroup)
			if count := sort.Search(len(inodes)-startIndex, func(index int) bool { return inodes[startIndex+index] > lastGroup }); count > 0 {
				ranges.Go(func() error { return t.releaseRangePins(ctx, sessionID, inodes[startIndex:][:count], fence.Wait) })
			}
			return nil
		})
	}
	if err := cmp.Or(err, ranges.Wait()); err != nil {
		return err
	}
	if err := t.transactor.deleteLockWaits(ctx, sessionID); err != nil {
		return err
	}
	_, err = client.CommitIdempotent(ctx, kvclient.Delete(group, schema.EndedSessionKey(sessionID)))
	return err
}

// deletePinKeys fails the fenced changes of inodes by sessionID, and keeps its locks there.
func (t *SessionTable) deletePinKeys(ctx context.Context, sessionID uint64, inodes []uint64) error {
	var workers errgroup.Group
	workers.SetLimit(kvclient.MaxBatchLength)
	for _, inode := range inodes {
		workers.Go(func() error {
			_, err := t.transactor.kv.CommitIdempotent(ctx, kvclient.Delete(inode, schema.PinKey(sessionID)))
			return err
		})
	}
	return workers.Wait()
}

// releaseRangePins takes the pinned inodes of one range. It calls waitForFence before it releases a claim.
func (t *SessionTable) releaseRangePins(ctx context.Context, sessionID uint64, inodes []uint64, waitForFence func() error) error {
	claimedInodes, err := t.releaseLocks(ctx, sessionID, inodes, false)
	if err == nil && len(claimedInodes) > 0 {
		if err = waitForFence(); err == nil {
			_, err = t.releaseLocks(ctx, sessionID, claimedInodes, true)
		}
	}
	if err != nil {
		return err
	}
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(pinConcurrency)
	for _, inode := range inodes {
		workers.Go(func() error {
			if err := t.pinReleases.Acquire(ctx, 1); err != nil {
				return err
			}
			defer t.pinReleases.Release(1)
			return t.ReleasePin(ctx, sessionID, inode)
		})
	}
	return workers.Wait()
}

// releaseLocks removes the pins of sessionID from the inodes on which it has locks.
// Without releasesClaims, it skips and returns the inodes on which it has the claim.
func (t *SessionTable) releaseLocks(ctx context.Context, sessionID uint64, inodes []uint64, releasesClaims bool) (skippedInodes []uint64, _ error) {
	var workers errgroup.Group
	workers.SetLimit(kvclient.MaxBatchLength)
	for batch := range slices.Chunk(inodes, kvclient.MaxBatchLength) {
		reads := make([]*wire.Read, len(batch))
		for index, inode := range batch {
			reads[index] = kvclient.ReadKey(inode, schema.LockTableKey())
		}
		results, err := t.transactor.kv.Read(ctx, reads...)
		if err != nil {
			return nil, cmp.Or(workers.Wait(), err)
		}
		for index, result := range results {
			// The release of the pin reports a damaged table.
			table, _ := locktable.Decode(result.Value.GetData())
			if !releasesClaims && table.HasClaim(sessionID) {
				skippedInodes = append(skippedInodes, batch[index])
			} else if slices.ContainsFunc(table, func(lock locktable.Lock) bool { return lock.Owner.SessionID == sessionID }) {
				workers.Go(func() error { return t.transactor.removePin(ctx, sessionID, batch[index]) })
			}
		}
	}
	return skippedInodes, workers.Wait()
}
