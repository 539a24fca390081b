package readlease

import (
	"cmp"
	"context"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	shardCount = 64
	// maxKeysPerShard bounds the memory of the table. Further keys get no grant.
	maxKeysPerShard = 2048
	// regrantDelay is how long a key that needed a recall must stay unwritten before its next grant.
	regrantDelay = time.Second
)

// Key is the comparable form of a key. The lease on the header of an extent map covers its extents.
type Key struct {
	Group uint64
	Key   string
	// IsPrefix selects the lease of a wire.KeyHashScan, which covers the keys that extend Key.
	IsPrefix bool
	// IsProxied selects the grants that the node has made as a lease proxy. It may also lead the range of the key.
	IsProxied bool
}

// Table holds the grants of one node. It is safe for concurrent use.
type Table struct {
	clock  clock.Clock
	seed   maphash.Seed
	shards [shardCount]shard
	// lastCacheRequestID is that of IssueCacheRequestID.
	lastCacheRequestID atomic.Uint64

	holderMutex sync.Mutex
	holders     map[uint64]*holder
}

type shard struct {
	mutex sync.Mutex
	keys  map[Key]*keyState
	spans map[Key]*spanState
	// subscribers holds the subscribers of each key by client ID.
	subscribers map[Key]map[uint64]*subscriber
	// overdueTimes holds the changes for which a writer waits, each with the time from which it is overdue.
	overdueTimes map[Key]map[*wire.Change]time.Duration
}

type keyState struct {
	// grants is sorted by clientID.
	grants []grant
	// writerCount is the number of writes between BeginWrite and EndWrite.
	writerCount int
	regrantTime time.Duration
}

type grant struct {
	clientID uint64
	expiry   time.Duration
	// recall is the batch that recalls this grant, or nil.
	recall *recallBatch
}

func (g grant) isOver(now time.Duration) bool {
	return g.expiry <= now || g.recall != nil && g.recall.isAcknowledged()
}

// NewTable returns an empty table. Its times are the times of source.ReadMonotonic.
func NewTable(source clock.Clock) *Table {
	t := &Table{clock: source, seed: maphash.MakeSeed(), holders: map[uint64]*holder{}}
	t.lastCacheRequestID.Store(rand.Uint64()>>2 | 1<<62)
	for index := range t.shards {
		t.shards[index].keys = map[Key]*keyState{}
		t.shards[index].spans = map[Key]*spanState{}
		t.shards[index].subscribers = map[Key]map[uint64]*subscriber{}
		t.shards[index].overdueTimes = map[Key]map[*wire.Change]time.Duration{}
	}
	return t
}

func (t *Table) lockShard(key Key) *shard {
	// The whole key selects the shard, because one group can have more leased keys than a shard holds.
	s := &t.shards[maphash.Comparable(t.seed, key)%shardCount]
	s.mutex.Lock()
	return s
}

// Grant lets clientID cache key until expiry, and reports whether it may.
func (t *Table) Grant(clientID uint64, key Key, expiry time.Duration) bool {
	s := t.lockShard(key)
	defer s.mutex.Unlock()
	state := s.keys[key]
	switch {
	case state == nil && len(s.keys) >= maxKeysPerShard:
		return false
	case state == nil:
		state = &keyState{}
		s.keys[key] = state
	case state.writerCount > 0 || t.clock.ReadMonotonic() < state.regrantTime:
		return false
	}
	if index, isFound := slices.BinarySearchFunc(state.grants, clientID, func(g grant, id uint64) int { return cmp.Compare(g.clientID, id) }); isFound {
		state.grants[index] = grant{clientID: clientID, expiry: max(expiry, state.grants[index].expiry)}
	} else {
		state.grants = slices.Insert(state.grants, index, grant{clientID: clientID, expiry: expiry})
	}
	return true
}

// CountHolders counts the clients with a grant on key, including the clients whose grants have ended since the last DropExpired.
func (t *Table) CountHolders(key Key) int {
	s := t.lockShard(key)
	defer s.mutex.Unlock()
	if state := s.keys[key]; state != nil {
		return len(state.grants)
	}
	return 0
}

// BeginWrite stops grants on keys, and returns once no client but writerID may
// use one. Whatever it returns, the caller calls EndWrite when the write can no longer apply.
//
// writerID must itself not use the keys until it knows the outcome of the write.
// Its grants stay, because this may be a late duplicate of that write.
func (t *Table) BeginWrite(ctx context.Context, writerID uint64, keys []Key) error {
	var recalled []grant
	now := t.clock.ReadMonotonic()
	for _, key := range keys {
		recalled = t.recallKey(writerID, key, now, recalled)
	}
	return t.waitForRecalls(ctx, recalled)
}

func (t *Table) waitForRecalls(ctx context.Context, recalled []grant) error {
	for _, g := range recalled {
		// Timers need not follow the injected clock, so the expiry is checked on that clock.
		for now := t.clock.ReadMonotonic(); !g.isOver(now); now = t.clock.ReadMonotonic() {
			select {
			case <-g.recall.acknowledged:
			case <-time.After(g.expiry - now):
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
	return nil
}

// recallKey appends the grants for which the writer must wait to recalled.
func (t *Table) recallKey(writerID uint64, key Key, now time.Duration, recalled []grant) []grant {
	s := t.lockShard(key)
	defer s.mutex.Unlock()
	state := s.keys[key]
	if state == nil {
		state = &keyState{}
		s.keys[key] = state
	}
	state.writerCount++
	isContended := now < state.regrantTime
	state.dropFinishedGrants(now)
	for index := range state.grants {
		if g := &state.grants[index]; g.clientID != writerID {
			if g.recall == nil {
				g.recall = t.queueRecall(g.clientID, key, g.expiry)
			}
			recalled, isContended = append(recalled, *g), true
		}
	}
	if isContended {
		state.regrantTime = now + regrantDelay
	}
	return recalled
}

// EndWrite undoes BeginWrite.
func (t *Table) EndWrite(keys []Key) {
	now := t.clock.ReadMonotonic()
	for _, key := range keys {
		s := t.lockShard(key)
		state := s.keys[key]
		if state.writerCount--; state.isUnused(now) {
			delete(s.keys, key)
		}
		s.mutex.Unlock()
	}
}

func (s *keyState) dropFinishedGrants(now time.Duration) {
	s.grants = slices.DeleteFunc(s.grants, func(g grant) bool { return g.isOver(now) })
}

func (s *keyState) isUnused(now time.Duration) bool {
	return s.writerCount == 0 && len(s.grants) == 0 && s.regrantTime <= now
}

// DropExpired frees the memory of finished grants and recalls.
func (t *Table) DropExpired() {
	now := t.clock.ReadMonotonic()
	for index := range t.shards {
		s := &t.shards[index]
		s.mutex.Lock()
		for key, state := range s.keys {
			if state.dropFinishedGrants(now); state.isUnused(now) {
				delete(s.keys, key)
			}
		}
		for key := range s.spans {
			s.dropFinishedSpans(key, now)
		}
		s.dropExpiredSubscribers(now)
		s.mutex.Unlock()
	}
	t.dropExpiredRecalls(now)
}
