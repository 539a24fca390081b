package mount

// When a lookup shows that a name has gone, the kernel detaches every mount on it or below it (d_invalidate). If another
// client has only renamed that directory, the mount first moves the kernel's entry, which takes those mounts along.
// A LOOKUP reply that gives the new name the existing node does that (d_splice_alias). See journal/bugs/k9-bind-mounts.md.

import (
	"context"
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

// submountScanFactor is the time from one search for mounts to the next, in multiples of its duration.
const submountScanFactor = 4

// submountTable follows the mounts on the directories of this filesystem, in every mount namespace that /proc shows.
type submountTable struct {
	mutex sync.Mutex
	// descriptor reports each change of the namespace of this process once. It is -1 if /proc is unavailable.
	descriptor int
	// nextScanTime spares a listing of many renamed directories a search of all namespaces for each.
	nextScanTime time.Time
	// directories holds, by inode, each directory on the path to one of them.
	directories map[uint64]*node
	// files is the set of the regular files that have a mount on them.
	files map[*node]struct{}
	// formerNames maps the nodeName from which one of those has been rebound to its *node. The kernel may have yet to move it.
	formerNames sync.Map
	// movingNodes is the set of those for which startMove has a call in progress.
	movingNodes sync.Map
	// These count those calls, and those of startFileMove.
	startedMoveCount, endedMoveCount atomic.Uint64
	// retryingThreads has the ID of each thread whose call the kernel may repeat because a move has yet to end.
	// The value is a func() bool that reports whether the call has failed.
	retryingThreads sync.Map
	// moveMutex serializes the attempts of those calls, each of which can move another directory out of its path.
	moveMutex sync.Mutex
}

func openSubmountTable() *submountTable {
	descriptor, _ := unix.Open("/proc/self/mountinfo", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	return &submountTable{descriptor: descriptor, directories: map[uint64]*node{}, files: map[*node]struct{}{}}
}

func (t *submountTable) close() { _ = unix.Close(t.descriptor) }

// listSubmountEntries returns the kernel's entries of the directories and regular files that have a mount on them or below them.
func (s *server) listSubmountEntries() map[nodeName]*node {
	entries := map[nodeName]*node{}
	for _, path := range caller.ListSubmountPaths(s.connection.GetDevice()) {
		parentID := uint64(fuse.FUSE_ROOT_ID)
		for component := range strings.SplitSeq(strings.TrimPrefix(path, "/"), "/") {
			name := nodeName{parentID, component}
			bound := s.nodes.findBinding(name)
			if former, isFormer := s.submounts.formerNames.Load(name); isFormer && bound == nil {
				bound = former.(*node)
			}
			if bound == nil || !bound.isRegular && bound.directoryAttributes.Load() == nil {
				break
			}
			entries[name], parentID = bound, bound.id
		}
	}
	return entries
}

// findDepartedDirectory returns the directory that the kernel still has under name, if that has a mount on it or below it.
func (s *server) findDepartedDirectory(name nodeName, bound *node) *node {
	departed := bound
	if former, isFormer := s.submounts.formerNames.Load(name); isFormer && bound == nil {
		departed = former.(*node)
	}
	if departed == nil || departed.directoryAttributes.Load() == nil {
		return nil
	}
	if departed.move.Load() != nil || s.findSubmountDirectory(departed.inode) != departed || s.listSubmountEntries()[name] != departed {
		s.submounts.formerNames.Delete(name)
		return nil
	}
	return departed
}

// findSubmountDirectory returns the node of inode if there is a mount on it or below it, and otherwise nil.
func (s *server) findSubmountDirectory(inode uint64) *node {
	s.submounts.mutex.Lock()
	defer s.submounts.mutex.Unlock()
	s.updateSubmountsLocked(true)
	return s.submounts.directories[inode]
}

// replacesMountPoint reports whether the separate node of an appender would detach a mount on name.
func (s *server) replacesMountPoint(name nodeName, appenderNode *node) bool {
	bound := s.nodes.findBinding(name)
	if bound == nil || bound == appenderNode {
		return false
	}
	s.submounts.mutex.Lock()
	defer s.submounts.mutex.Unlock()
	s.updateSubmountsLocked(true)
	_, hasMount := s.submounts.files[bound]
	return hasMount
}

// updateSubmountsLocked follows the changes of this namespace. Nothing reports those of others, so it looks for them only with mayDetach.
func (s *server) updateSubmountsLocked(mayDetach bool) {
	t, startTime := s.submounts, time.Now()
	count, _ := unix.Poll([]unix.PollFd{{Fd: int32(t.descriptor), Events: unix.POLLPRI}}, 0)
	isScanDue := mayDetach && !startTime.Before(t.nextScanTime)
	// Most changes of this namespace concern other filesystems.
	if !isScanDue && (count <= 0 || len(t.directories)+len(t.files) == 0 && !caller.HasOwnSubmount(s.connection.GetDevice())) {
		return
	}
	endedMoveCount := t.endedMoveCount.Load()
	entries := s.listSubmountEntries()
	// During a move, the mount tables and the bindings can disagree. No binding leads into a placeholder.
	if t.startedMoveCount.Load() == endedMoveCount {
		maps.DeleteFunc(t.directories, func(_ uint64, directory *node) bool { return !s.isBelowPlaceholder(directory) })
		maps.DeleteFunc(t.files, func(file *node, _ struct{}) bool { return !s.isBelowPlaceholder(file) })
	}
	for _, entry := range entries {
		if entry.isRegular {
			t.files[entry] = struct{}{}
		} else {
			t.directories[entry.inode] = entry
		}
	}
	if mayDetach {
		t.nextScanTime = startTime.Add(submountScanFactor * time.Since(startTime))
	}
}

func (s *server) isBelowPlaceholder(n *node) bool {
	return slices.ContainsFunc(s.nodes.listAncestry(n), func(ancestor *node) bool { return ancestor.isInPlaceholder.Load() })
}

// keepSubmounts precedes the reply to a LOOKUP of entryName, which had the node bound, and has found attributes or, if those are nil, no entry.
func (s *server) keepSubmounts(ctx context.Context, header *fuse.InHeader, parent *node, entryName string, bound *node, attributes *fs.Attributes) error {
	if bound != nil && attributes != nil && bound.inode == attributes.Inode {
		return nil
	}
	name := nodeName{parent.id, entryName}
	if departed := s.findDepartedDirectory(name, bound); departed != nil && (attributes == nil || attributes.Inode != departed.inode) {
		paths, err := s.findCurrentPaths(ctx, departed)
		if isMove := s.isOwnThread(header); err != nil || isMove && s.vacateName(parent, paths) || !isMove && s.moveDirectories(ctx, paths) {
			// Any other reply would detach the entry that the kernel is revalidating, or resolve the old name.
			return errInterrupted
		}
	}
	// A directory without a node has no mount. Its lookup holds the lock of the parent, and must not wait for a scan.
	if attributes != nil && attributes.IsDirectory() && s.nodes.hasNode(attributes.Inode) {
		if moved := s.findSubmountDirectory(attributes.Inode); moved != nil && moved.move.Load() == nil {
			s.nodes.rebind(moved, name, func(formerName nodeName) { s.submounts.formerNames.Store(formerName, moved) })
			if !s.isOwnThread(header) {
				s.startMove(moved, s.nodes.getPath(moved)) // The caller may itself hold the locks of a rename.
				s.submounts.retryingThreads.Store(header.Pid, func() bool { return !s.hasEntryAtBoundName(moved) })
			}
		}
	}
	return nil
}

// waitBeforeRetry precedes each GETATTR. The kernel repeats a call only once after ESTALE. That begins with a permission
// check, during which the thread holds no lock that a move needs. All uninspectable callers can have thread ID 0.
func (s *server) waitBeforeRetry(ctx context.Context, threadID uint32) {
	t := s.submounts
	if hasFailed, isRecorded := t.retryingThreads.LoadAndDelete(threadID); isRecorded && threadID != 0 && hasFailed.(func() bool)() {
		t.waitForSubmountMoves(ctx)
	}
}

func (t *submountTable) waitForSubmountMoves(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, ownLookupTimeout)
	defer cancel()
	for t.endedMoveCount.Load() != t.startedMoveCount.Load() {
		if !clock.Sleep(ctx, kernelPollInterval) {
			return
		}
	}
}

// findCurrentPaths returns the path of directory or, if that has been removed, those of its former subdirectories that lead to a mount.
func (s *server) findCurrentPaths(ctx context.Context, directory *node) (map[*node]string, error) {
	path, err := s.fileSystem.FindDirectoryPath(ctx, directory.inode)
	if errno := fs.GetErrno(err); errno != unix.ENOENT && errno != unix.ESTALE {
		return map[*node]string{directory: path}, err
	}
	return s.findChildPaths(ctx, directory)
}

// findChildPaths applies findCurrentPaths to each directory that the kernel has in directory and that leads to a mount.
func (s *server) findChildPaths(ctx context.Context, directory *node) (map[*node]string, error) {
	paths := map[*node]string{}
	for name, child := range s.listSubmountEntries() {
		if name.parentID != directory.id || child.isRegular {
			continue
		}
		childPaths, err := s.findCurrentPaths(ctx, child)
		if err != nil {
			return nil, err
		}
		maps.Copy(paths, childPaths)
	}
	return paths, nil
}

// vacateName serves a move whose path needs the name in parent under which the kernel still has the directories of paths.
// Their own paths can need the name that it leaves, so they go to a placeholder first. It reports false if that is impossible.
func (s *server) vacateName(parent *node, paths map[*node]string) (mustRepeat bool) {
	for directory, path := range paths {
		s.submounts.formerNames.Store(s.nodes.getName(directory), directory)
		s.nodes.recordFormerBinding(directory)
		if err := s.insertPlaceholder(parent, directory); err == nil && directory.isInPlaceholder.Load() {
			mustRepeat = true
			s.startMove(directory, path)
		} else {
			mustRepeat = mustRepeat || err != nil
			s.nodes.deleteFormerBinding(directory)
		}
	}
	return mustRepeat
}

// moveDirectories reports false if the kernel will move none of the directories of paths.
func (s *server) moveDirectories(ctx context.Context, paths map[*node]string) (willMove bool) {
	for directory, path := range paths {
		willMove = s.moveDirectory(ctx, directory, path) || willMove
	}
	return willMove
}

func (s *server) moveDirectory(ctx context.Context, directory *node, path string) (willMove bool) {
	// A caller that repeats its call must not keep the lock that the move needs.
	if _, isMoving := s.submounts.movingNodes.Load(directory); isMoving {
		return true
	}
	select {
	case hasMoved := <-s.startMove(directory, path):
		if hasMoved && s.hasEntryAtBoundName(directory) {
			return true
		}
		s.nodes.deleteFormerBinding(directory)
		currentPath, _ := s.fileSystem.FindDirectoryPath(ctx, directory.inode)
		return currentPath != path
	case <-time.After(inodeLockTimeout): // The caller may hold the lock of a parent.
		return true
	}
}

// hasEntryAtBoundName reports whether no mount table shows directory under another name.
func (s *server) hasEntryAtBoundName(directory *node) bool {
	for name, entry := range s.listSubmountEntries() {
		if entry == directory && name != s.nodes.getName(directory) {
			return false
		}
	}
	return true
}

// startMove looks up path until the kernel has moved its entry of directory there, and returns the channel that reports its success.
func (s *server) startMove(directory *node, path string) <-chan bool {
	result := make(chan bool, 1)
	s.submounts.movingNodes.Store(directory, nil)
	s.submounts.startedMoveCount.Add(1)
	s.cacheTasks.StartTask(func() {
		defer s.submounts.endedMoveCount.Add(1)
		defer s.submounts.movingNodes.Delete(directory)
		ctx, cancel := context.WithTimeout(s.ctx, s.getRequestTimeout(0))
		defer cancel()
		err := s.runAsOwnCall(&ownCall{}, func() error {
			for {
				// The kernel only tries the locks of a rename, and gives ESTALE if one is held.
				if err := s.attemptMove(directory, path); !errors.Is(err, unix.ESTALE) && !errors.Is(err, unix.EINTR) || !clock.Sleep(ctx, kernelPollInterval) {
					return err
				}
			}
		})
		if err != nil {
			s.nodes.deleteFormerBinding(directory)
		}
		result <- err == nil
	})
	return result
}

// attemptMove must be called within runIsolated.
func (s *server) attemptMove(directory *node, path string) error {
	s.submounts.moveMutex.Lock()
	defer s.submounts.moveMutex.Unlock()
	descriptor, err := s.connection.OpenPath(path, unix.O_PATH)
	if err != nil {
		return err
	}
	_ = unix.Close(descriptor)
	// The path can have led into another mount, or to another directory.
	if filepath.Clean(s.nodes.getPath(directory)) != filepath.Clean(path) || s.nodes.findBinding(s.nodes.getName(directory)) != directory {
		return unix.ENOENT
	}
	directory.isInPlaceholder.Store(false)
	return nil
}
