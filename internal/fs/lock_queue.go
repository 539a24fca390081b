package fs

import (
	"context"
	"time"

	"github.com/nereidfs/nereid/internal/fs/locktable"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// A waiter reads at most maxPredecessorCount predecessors, and watches the farthest of them.
	maxPredecessorCount = 3
	// A waiter whose queue has not advanced for a poll interval tests the lock, because its predecessors may be dead.
	// nearLockPollInterval applies with fewer than maxPredecessorCount of them.
	nearLockPollInterval = time.Second
	farLockPollInterval  = 10 * time.Second
)

// lockTicket is an entry in the stored queue of the clients that wait for equal
// locks. Only the first of them watches the lock table.
//
// The queue only saves requests. The table alone grants locks, so a missing
// entry adds a competitor, and a stale one adds a poll interval.
type lockTicket struct {
	file                       *File
	lock                       Lock
	queuePrefix, key, indexKey []byte
}

// joinLockQueue adds a ticket, which the caller must remove with leaveQueue.
func (file *File) joinLockQueue(ctx context.Context, lock Lock) *lockTicket {
	f, inode := file.fileSystem, file.GetInode()
	sessionID := f.session.id.Load()
	ticket := &lockTicket{file: file, lock: lock, queuePrefix: schema.LockQueuePrefix(locktable.Table{lock.makeAnonymousRequest()}.Encode())}
	ticket.key = schema.LockWaiterKey(ticket.queuePrefix, f.kv.NewTimestamp(), sessionID)
	ticket.indexKey = append(schema.LockWaiterIndexPrefix(sessionID), ticket.key...)
	// The release of the pin removes the tickets that remain.
	_, _ = f.kv.CommitIdempotent(ctx, kvclient.Check(inode, schema.PinKey(sessionID), kvclient.Exists()),
		kvclient.Put(inode, ticket.key, &wire.Value{}), kvclient.Put(inode, ticket.indexKey, &wire.Value{}))
	return ticket
}

func (t *lockTicket) leaveQueue() {
	inode := t.file.GetInode()
	t.file.fileSystem.kv.CommitInBackground(kvclient.Delete(inode, t.key), kvclient.Delete(inode, t.indexKey))
}

// waitForPredecessors returns when the ticket is the first, the lock is free, the queue is unreadable or ctx has ended.
func (t *lockTicket) waitForPredecessors(ctx context.Context) {
	client, inode := t.file.fileSystem.kv, t.file.GetInode()
	for {
		results, err := client.Read(ctx, kvclient.ScanKeys(inode, wire.GetPrefixEnd(t.key), wire.GetPrefixEnd(t.queuePrefix), maxPredecessorCount))
		if err != nil || len(results[0].Rows) == 0 {
			return
		}
		predecessors, pollInterval := results[0].Rows, nearLockPollInterval
		if len(predecessors) == maxPredecessorCount {
			pollInterval = farLockPollInterval
		}
		farthest := predecessors[len(predecessors)-1]
		watchContext, cancel := context.WithTimeout(ctx, pollInterval)
		err = client.Watch(watchContext, inode, farthest.Key, farthest.Value.GetTimestamp())
		cancel()
		if err == nil {
			continue
		}
		if conflict, err := t.file.FindConflictingLock(ctx, t.lock); err != nil {
			return
		} else if conflict == nil {
			// The successors need not wait for the same predecessors. A live one proceeds without its entry.
			for _, row := range predecessors {
				client.CommitInBackground(kvclient.Delete(inode, row.Key))
			}
			return
		}
	}
}

// deleteLockTickets removes the tickets that sessionID has left on inode.
func (t *transactor) deleteLockTickets(ctx context.Context, sessionID, inode uint64) error {
	prefix := schema.LockWaiterIndexPrefix(sessionID)
	return t.kv.VisitPrefix(ctx, inode, prefix, func(rows []*wire.Row) error {
		var deletions []*wire.Operation
		for _, row := range rows {
			deletions = append(deletions, kvclient.Delete(inode, row.Key[len(prefix):]), kvclient.Delete(inode, row.Key))
		}
		return t.kv.CommitByGroup(ctx, deletions)
	})
}
