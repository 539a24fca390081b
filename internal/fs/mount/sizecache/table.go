package sizecache

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
	"github.com/nereidfs/nereid/internal/fs/mount/pageguard"
	"github.com/nereidfs/nereid/internal/fs/mount/readgate"
)

// maxRefreshLoweringCount bounds the threads of the lowerings after an outage, when every open file is refreshed at once.
const maxRefreshLoweringCount = 128

// Mappings has the pages of a file that programs have mapped. See mapping.Server.
type Mappings interface {
	HasCache(cache fs.Cache) bool
	MayHaveStores(inode uint64) bool
	FlushStores(ctx context.Context, inode uint64) error
	ShowChanges(ctx context.Context, inode uint64) error
	ShowSize(ctx context.Context, inode uint64, size int64) error
}

// Config connects a Table to its mount.
type Config struct {
	FileSystem   *fs.FileSystem
	Connection   *fusedev.Connection
	Gate         *readgate.Gate
	Inspector    *caller.Inspector
	GuardedPages *pageguard.Table
	Mappings     Mappings
	// HasMappedPages reports that the kernel lacks mapping inodes, so that mappings use the pages of the nodes. No gate stops those.
	HasMappedPages bool
	// Tasks runs everything that uses Connection outside a request. Lifetime ends before it is canceled.
	Tasks    *concurrent.Group
	Lifetime context.Context
	// NewReadContext returns the context in which a call of threadID waits at the gate.
	NewReadContext func(threadID uint32) (context.Context, context.CancelFunc)
}

// Table holds the caches of one mount. It implements readgate.Policy.
type Table struct {
	config Config
	// subscribed maps the ID of each node that has a subscription to its *Cache.
	subscribed    sync.Map
	loweringSlots *clock.CallSemaphore
	raiseSlots    *semaphore.Weighted
}

// NewTable returns an empty table.
func NewTable(config Config) *Table {
	return &Table{config: config, loweringSlots: clock.NewCallSemaphore(maxRefreshLoweringCount), raiseSlots: semaphore.NewWeighted(maxBlockedRaiseCount)}
}

// NewCache returns the cache of a node for which the kernel has no inode yet.
func (t *Table) NewCache(nodeID, inode uint64, kernelInode Inode) *Cache {
	role := pageguard.MainInode
	if t.config.HasMappedPages {
		role = pageguard.MappedMainInode
	}
	return &Cache{
		table: t, nodeID: nodeID, inode: inode, kernelInode: kernelInode, guardEntry: t.config.GuardedPages.NewEntry(role, nodeID),
		pageState: pageState{shortPageEnd: noLimit, droppedShortPageEnd: noLimit},
	}
}

// listCaches returns the subscribed caches of inode.
func (t *Table) listCaches(inode uint64) (caches []*Cache) {
	for _, listed := range t.config.FileSystem.ListCaches(inode) {
		if cache, isOfNode := listed.(*Cache); isOfNode {
			caches = append(caches, cache)
		}
	}
	return caches
}

// withLifetime returns a context that also ends with the mount.
func (t *Table) withLifetime(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(t.config.Lifetime, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}
