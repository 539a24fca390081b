package dentry

import (
	"context"
	"path"
	"time"
)

// busyDirectoryDuration is how long a create or a rename makes its directory busy.
const busyDirectoryDuration = 20 * time.Millisecond

// RecordChange notes a create or a rename in the directory n.
func (n *Node) RecordChange() {
	n.lastChangeTime.Store(new(time.Now()))
	n.hasNewChange.Store(true)
}

// prefetchChangedNames runs when a thread has looked up directory under name. If
// the directory is busy, it caches the names that the thread will create or rename in it.
//
// The kernel looks those up one at a time under the directory's lock, which
// admits one create or rename per mount. This thread does not hold that lock yet.
func (r *Resolver) prefetchChangedNames(ctx context.Context, threadID uint32, directory *Node, name string) {
	if changeTime := directory.lastChangeTime.Load(); changeTime == nil || time.Since(*changeTime) > busyDirectoryDuration {
		return
	}
	if r.FileSystem.HasNameFilter(directory.Inode) {
		return
	}
	var names []string
	for _, changedPath := range r.Inspector.GetChangedPaths(threadID) {
		if parentPath, changedName := path.Split(changedPath); path.Base(parentPath) == name {
			names = append(names, changedName)
		}
	}
	if len(names) > 0 {
		r.FileSystem.PrefetchNames(ctx, directory.Inode, names)
	}
}
