package fs

import (
	"context"
	"math/rand/v2"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
)

const (
	// burstFileCount is the number of a client's first files in a directory that stay with it in any case.
	burstFileCount = 8
	// maxBurstCount bounds the directories whose first files a client remembers.
	maxBurstCount = 1024
)

// busyDirectoryDetector selects the new files whose inodes leave the range of their directory, so that their streams do not
// share one leader. Such a create is a two-phase commit, which a small file would not repay. It is not safe for concurrent use.
type busyDirectoryDetector struct {
	router    kvclient.Router
	openTable *openTable
	// firstFiles holds, by directory, up to burstFileCount inodes that the client has created there.
	firstFiles *lru.Cache[uint64, []uint64]
}

func newBusyDirectoryDetector(client *kvclient.Client, openTable *openTable) *busyDirectoryDetector {
	firstFiles, _ := lru.New[uint64, []uint64](maxBurstCount) // Only a non-positive capacity fails.
	return &busyDirectoryDetector{router: kvclient.NewRouter(client), openTable: openTable, firstFiles: firstFiles}
}

func (d *busyDirectoryDetector) recordFile(parent, inode uint64) {
	if inodes, _ := d.firstFiles.Get(parent); len(inodes) < burstFileCount {
		d.firstFiles.Add(parent, append(inodes, inode))
	}
}

// isBusy reports whether parent has many streams, or is about to: a program that opens all of
// its outputs before it writes any shows no load yet, but has closed none of its first files.
func (d *busyDirectoryDetector) isBusy(parent uint64) bool {
	inodes, _ := d.firstFiles.Peek(parent)
	isBurst := len(inodes) == burstFileCount && !slices.ContainsFunc(inodes, func(inode uint64) bool { return !d.openTable.hasHandle(inode) })
	return isBurst || d.router.IsLocalityBusy(parent)
}

// choosePrefix returns the locality prefix of parent or, if parent is busy, a random one whose range has a reachable leader.
func (d *busyDirectoryDetector) choosePrefix(ctx context.Context, parent uint64) uint16 {
	if d.isBusy(parent) {
		ctx, cancel := context.WithTimeout(ctx, spaceCheckTimeout)
		defer cancel()
		prefix := uint16(rand.Uint32())
		if route, err := d.router.FindRoute(ctx, schema.MakeInode(prefix, 0)); err == nil && d.router.IsReachable(route.LeaderNodeId) {
			return prefix
		}
	}
	return schema.GetLocalityPrefix(parent)
}
