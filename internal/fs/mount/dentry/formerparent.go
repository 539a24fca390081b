package dentry

import (
	"context"
	"maps"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
)

// keepFormerChildMounts precedes the removal or replacement of victim, which may be nil. The kernel can still have a directory
// with mounts below it that another client has moved out. That entry cannot move while the caller holds the lock of victim,
// so the request fails without effect. See submounts.go.
func (k *submountKeeper) keepFormerChildMounts(ctx context.Context, threadID uint32, victim *Node) error {
	if victim == nil || !victim.IsDirectory() || !k.hasKnownSubmount(victim) {
		return nil
	}
	victimPath, err := k.findDirectoryPath(ctx, victim.Inode)
	if errno := fs.GetErrno(err); errno == unix.ENOENT || errno == unix.EAGAIN {
		return unix.ESTALE // The kernel repeats its lookup.
	} else if err != nil {
		return err
	}
	paths, err := k.findChildPaths(ctx, victim)
	maps.DeleteFunc(paths, func(_ *Node, path string) bool {
		return strings.HasPrefix(filepath.Clean(path), filepath.Clean(victimPath)+"/")
	})
	// EAGAIN means that a child has moved during the search of its path.
	if fs.GetErrno(err) == unix.EAGAIN || err == nil && k.moveDirectories(ctx, paths) {
		k.retryingThreads.Store(threadID, func() bool { return true })
		return unix.ESTALE // The kernel repeats the call once. After EINTR, fuse_rmdir would detach the mounts itself.
	}
	return err
}

// hasKnownSubmount is findSubmountDirectory for frequent calls, which rarely search other namespaces.
func (k *submountKeeper) hasKnownSubmount(directory *Node) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.updateSubmountsLocked(time.Since(k.nextScanTime) > fileScanInterval)
	return k.directories[directory.Inode] == directory
}
