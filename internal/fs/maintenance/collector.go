package maintenance

import (
	"bytes"
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// Collector does the steps on the bytes of files that package content specifies.
type Collector struct {
	kv    *kvclient.Client
	store *content.Store
	// These stage the merges that obey a SpaceChecker: duplicateStore those of bytes that a named snapshot retains.
	checkedStore, duplicateStore *content.Store
	uncheckedMerges              *rate.Limiter

	mutex            sync.Mutex
	compactionStates map[uint64]*compactionState
	// purgeTime is when compactionStates was last purged of idle files.
	purgeTime time.Time
}

// NewCollector returns a Collector. store must use client.
func NewCollector(client *kvclient.Client, store *content.Store) *Collector {
	return &Collector{
		kv: client, store: store, checkedStore: store, duplicateStore: store,
		uncheckedMerges: rate.NewLimiter(uncheckedMergeBytesPerSecond, uncheckedMergeBurstBytes), compactionStates: map[uint64]*compactionState{},
	}
}

func (c *Collector) listHandlers() []*handler {
	compact := func(ctx context.Context, inode uint64, _ []*wire.Row) error {
		return c.CompactInlineExtents(ctx, inode)
	}
	return []*handler{
		{name: "settle intents", matchRow: matchIntent, delay: intentDelay, sharesDelay: true, handleRows: c.settleIntents},
		{name: "compact inline extents", matchRow: matchInodeKey(bytes.Equal, schema.StatKey()), handleRows: compact},
		{name: "classify released extents", matchRow: matchInodeKey(bytes.HasPrefix, wire.ReleasedExtentPrefix(schema.StatKey())), handleRows: c.classifyReleases},
		{name: "resolve commits", matchRow: matchInodeKey(bytes.HasPrefix, schema.CommitRecordPrefix()), delay: resolveDelay, sharesDelay: true, handleRows: c.resolveCommits},
		{name: "repeat merges", matchRow: matchDeferredMerge, handleRows: c.repeatMerges},
		{name: "collect garbage", matchRow: matchGarbageRecord, delay: content.RetentionTime, handleRows: c.collectGarbage},
		{name: "expire view leases", matchRow: matchInodeKey(bytes.HasPrefix, schema.ViewLeasePrefix()), delay: content.LeasePeriod, handleRows: c.expireViewLeases},
	}
}

var matchGarbageRecord = matchInodeKey(bytes.HasPrefix, schema.GarbageRecordPrefix())

// matchIntent makes one task of the intents of each request.
func matchIntent(row *wire.Row) (subject, bool) {
	if !schema.IsDataGroup(row.Group) {
		return subject{}, false
	}
	inode, _, isValid := schema.ParseIntentKey(row.Key)
	return subject{inode: inode, encodedRequestID: string(row.Value.GetData())}, isValid
}

// matchInodeKey makes one task of the keys of each inode for which matches(key, pattern) is true.
func matchInodeKey(matches func(key, pattern []byte) bool, pattern []byte) func(*wire.Row) (subject, bool) {
	return func(row *wire.Row) (subject, bool) {
		return subject{inode: row.Group}, schema.IsInode(row.Group) && matches(row.Key, pattern)
	}
}
