package kvclient

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// maxSharedHoldCount limits the shared holds of one client on one group. New snapshots
// join only the last, so that the first ends although the snapshots always overlap.
const maxSharedHoldCount = 2

// sharedHoldTable maps a group to its shared holds, oldest first.
type sharedHoldTable struct {
	mutex sync.Mutex
	holds map[uint64][]*sharedHold
}

type sharedHold struct {
	// owner renews the hold. Nobody reads from it.
	owner     *ReadSnapshot
	userCount int
}

// HoldShared is Hold for one group and any number of callers, because a range has room for few holds.
// The snapshot is consistent only for the keys that no transaction on several ranges increments.
func (c *Client) HoldShared(ctx context.Context, group uint64) (*ReadSnapshot, error) {
	hold := c.joinHold(group)
	snapshot := &ReadSnapshot{client: c, released: hold.owner.released, stopRenewal: sync.OnceFunc(func() { c.leaveHold(group, hold) })}
	// For a hold that exists, an acquisition only returns the current timestamp.
	timestamp, _, err := hold.owner.sendToRanges(ctx, wire.HoldRequest_ACQUIRE)
	if err != nil {
		snapshot.Release()
		return nil, err
	}
	concurrent.StoreMax(&hold.owner.chosenTimestamp, timestamp)
	snapshot.Timestamp = timestamp
	return snapshot, nil
}

func (c *Client) joinHold(group uint64) *sharedHold {
	t := &c.sharedHolds
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.holds[group]) < maxSharedHoldCount {
		holdID := wire.MakeShareableHoldID(rand.Uint64(), c.observedTimestamp.Load())
		t.holds[group] = append(t.holds[group], &sharedHold{owner: c.startSnapshot(holdID, group, group)})
	}
	hold := t.holds[group][len(t.holds[group])-1]
	hold.userCount++
	return hold
}

func (c *Client) leaveHold(group uint64, hold *sharedHold) {
	t := &c.sharedHolds
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if hold.userCount--; hold.userCount > 0 {
		return
	}
	hold.owner.Release()
	if t.holds[group] = slices.DeleteFunc(t.holds[group], func(other *sharedHold) bool { return other == hold }); len(t.holds[group]) == 0 {
		delete(t.holds, group)
	}
}
