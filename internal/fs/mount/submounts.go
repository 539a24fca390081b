package mount

// When a lookup shows that a name has gone, the kernel detaches every mount on it or below it (d_invalidate). If another
// client has only renamed that directory, the mount first moves the kernel's entry, which takes those mounts along.
// A LOOKUP reply that gives the new name the existing node does that (d_splice_alias). See journal/k9-bind-mounts.md.

import (
	"context"
	"errors"
	"maps"
	"strings"
	"sync"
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
	// formerNames maps the nodeName from which one of those has been rebound to its *node. The kernel may have yet to move it.
	formerNames sync.Map
	// movingNodes is the set of those for which startMove has a call in progress.
	movingNodes sync.Map
}

func openSubmountTable() *submountTable {
	descriptor, _ := unix.Open("/proc/self/mountinfo", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	return &submountTable{descriptor: descriptor, directories: map[uint64]*node{}}
}

func (t *submountTable) close() { _ = unix.Close(t.descriptor) }

// listSubmountEntries returns the kernel's entries of the directories that have a mount on them or below them.
func (s *server) listSubmountEntries() map[nodeName]*node {
	entries := map[nodeName]*node{}
	for _, path := range caller.ListSubmountPaths(s.connection.device) {
		parentID := uint64(fuse.FUSE_ROOT_ID)
		for component := range strings.SplitSeq(strings.TrimPrefix(path, "/"), "/") {
			name := nodeName{parentID, component}
			bound := s.nodes.findBinding(name)
			if former, isFormer := s.submounts.formerNames.Load(name); isFormer && bound == nil {
				bound = former.(*node)
			}
			if bound == nil || bound.directoryAttributes.Load() == nil {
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
	if departed.move.Load() != nil || s.findSubmountDirectory(departed.inode, true) != departed || s.listSubmountEntries()[name] != departed {
		s.submounts.formerNames.Delete(name)
		return nil
	}
	return departed
}

// findSubmountDirectory returns the node of inode if there is a mount on it or below it, and otherwise nil.
// Nothing reports the changes of other namespaces, so it looks for those only with mayHaveMoved.
func (s *server) findSubmountDirectory(inode uint64, mayHaveMoved bool) *node {
	t := s.submounts
	t.mutex.Lock()
	defer t.mutex.Unlock()
	startTime := time.Now()
	if count, _ := unix.Poll([]unix.PollFd{{Fd: int32(t.descriptor), Events: unix.POLLPRI}}, 0); count > 0 || mayHaveMoved && startTime.After(t.nextScanTime) {
		// No binding leads into a placeholder.
		maps.DeleteFunc(t.directories, func(_ uint64, directory *node) bool { return !directory.isInPlaceholder.Load() })
		for _, directory := range s.listSubmountEntries() {
			t.directories[directory.inode] = directory
		}
		if mayHaveMoved {
			t.nextScanTime = startTime.Add(submountScanFactor * time.Since(startTime))
		}
	}
	return t.directories[inode]
}

// keepSubmounts precedes the reply to a LOOKUP of name, which had the node bound, and has found attributes or, if those are nil, no entry.
func (s *server) keepSubmounts(ctx context.Context, header *fuse.InHeader, name nodeName, bound *node, attributes *fs.Attributes) error {
	if bound != nil && attributes != nil && bound.inode == attributes.Inode {
		return nil
	}
	if departed := s.findDepartedDirectory(name, bound); departed != nil && (attributes == nil || attributes.Inode != departed.inode) &&
		!s.isOwnThread(header) && s.lookUpCurrentPath(ctx, departed, name) {
		// Any other reply would detach the entry that the kernel is revalidating, or resolve the old name.
		return errInterrupted
	}
	if attributes != nil && attributes.IsDirectory() {
		if moved := s.findSubmountDirectory(attributes.Inode, s.nodes.hasNode(attributes.Inode)); moved != nil && moved.move.Load() == nil {
			s.nodes.rebind(moved, name, func(formerName nodeName) { s.submounts.formerNames.Store(formerName, moved) })
			if !s.isOwnThread(header) {
				s.startMove(moved, s.nodes.getPath(moved)) // The caller may itself hold the locks of a rename.
			}
		}
	}
	return nil
}

// lookUpCurrentPath reports false if the kernel's entry of directory will not move from formerName.
func (s *server) lookUpCurrentPath(ctx context.Context, directory *node, formerName nodeName) bool {
	// A caller that repeats its call must not keep the lock that the move needs.
	if _, isMoving := s.submounts.movingNodes.Load(directory); isMoving {
		return true
	}
	path, err := s.fileSystem.FindDirectoryPath(ctx, directory.inode)
	if err != nil {
		return false
	}
	select {
	case err := <-s.startMove(directory, path):
		return err == nil && s.findDepartedDirectory(formerName, directory) == nil
	case <-time.After(inodeLockTimeout): // The caller may hold the lock of a parent.
		return true
	}
}

// startMove looks up path until the kernel has moved its entry of directory there, and returns the channel for the result.
func (s *server) startMove(directory *node, path string) <-chan error {
	result := make(chan error, 1)
	s.submounts.movingNodes.Store(directory, nil)
	s.cacheTasks.StartTask(func() {
		defer s.submounts.movingNodes.Delete(directory)
		ctx, cancel := context.WithTimeout(s.ctx, s.getRequestTimeout(0))
		defer cancel()
		result <- s.runAsOwnCall(&ownCall{}, func() error {
			for {
				descriptor, err := s.connection.resolvePath(path)
				if err == nil {
					return unix.Close(descriptor)
				}
				// The kernel only tries the locks of a rename, and gives ESTALE if one is held.
				if !errors.Is(err, unix.ESTALE) || !clock.Sleep(ctx, kernelPollInterval) {
					return err
				}
			}
		})
	})
	return result
}
