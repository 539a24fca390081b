package mount

import (
	"context"
	"path"
	"time"
)

// busyDirectoryDuration is how long a create or a rename makes its directory busy.
const busyDirectoryDuration = 20 * time.Millisecond

// recordChange notes a create or a rename in the directory n.
func (n *node) recordChange() { n.lastChangeTime.Store(new(time.Now())) }

// prefetchChangedNames runs when a thread has looked up directory under name. If
// the directory is busy, it caches the names that the thread will create or rename in it.
//
// The kernel looks those up one at a time under the directory's lock, which
// admits one create or rename per mount. This thread does not hold that lock yet.
func (s *server) prefetchChangedNames(ctx context.Context, threadID uint32, directory *node, name string) {
	if changeTime := directory.lastChangeTime.Load(); changeTime == nil || time.Since(*changeTime) > busyDirectoryDuration {
		return
	}
	if s.fileSystem.HasNameFilter(directory.inode) {
		return
	}
	var names []string
	for _, changedPath := range s.inspector.GetChangedPaths(threadID) {
		if parentPath, changedName := path.Split(changedPath); path.Base(parentPath) == name {
			names = append(names, changedName)
		}
	}
	if len(names) > 0 {
		s.fileSystem.PrefetchNames(ctx, directory.inode, names)
	}
}
