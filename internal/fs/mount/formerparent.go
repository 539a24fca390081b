package mount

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
func (s *server) keepFormerChildMounts(ctx context.Context, threadID uint32, victim *node) error {
	if victim == nil || victim.directoryAttributes.Load() == nil || !s.hasKnownSubmount(victim) {
		return nil
	}
	victimPath, err := s.fileSystem.FindDirectoryPath(ctx, victim.inode)
	if errno := fs.GetErrno(err); errno == unix.ENOENT {
		return unix.ESTALE // The kernel repeats its lookup.
	} else if err != nil {
		return err
	}
	paths, err := s.findChildPaths(ctx, victim)
	maps.DeleteFunc(paths, func(_ *node, path string) bool {
		return strings.HasPrefix(filepath.Clean(path), filepath.Clean(victimPath)+"/")
	})
	if err == nil && s.moveDirectories(ctx, paths) {
		s.submounts.retryingThreads.Store(threadID, func() bool { return true })
		return unix.ESTALE // The kernel repeats the call once. After EINTR, fuse_rmdir would detach the mounts itself.
	}
	return err
}

// hasKnownSubmount is findSubmountDirectory for frequent calls, which rarely search other namespaces.
func (s *server) hasKnownSubmount(directory *node) bool {
	t := s.submounts
	t.mutex.Lock()
	defer t.mutex.Unlock()
	s.updateSubmountsLocked(time.Since(t.nextScanTime) > fileScanInterval)
	return t.directories[directory.inode] == directory
}
