package mount

// No LOOKUP reply moves the entry of a regular file. If one with a mount on it has been renamed elsewhere, the mount therefore
// renames it too, and answers that call without a commit. The store cannot name the path of a file, so a lookup of
// the old name only moves the entry to a temporary one. See submounts.go.

import (
	"context"
	"errors"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
)

// fileScanInterval separates the searches of other namespaces for renamed files, which are far more frequent than renamed directories.
const fileScanInterval = time.Second

// fileMove is the state of the mount's own rename.
type fileMove struct {
	file             *node
	oldName, newName nodeName
}

func getTemporaryName(file *node) string { return (&placeholder{id: file.id}).getName() }

// findCoveredFile returns a node of inode that has a mount on it and that the mount can move, or nil.
func (s *server) findCoveredFile(inode uint64) *node {
	t := s.submounts
	t.mutex.Lock()
	defer t.mutex.Unlock()
	s.updateSubmountsLocked(time.Since(t.nextScanTime) > fileScanInterval)
	for file := range t.files {
		// Nothing shows which of several links has replaced the name.
		if last := file.lastAttributes.Load(); file.inode == inode && last != nil && last.LinkCount == 1 && file.move.Load() == nil && !file.hasFailedMove.Load() {
			return file
		}
	}
	return nil
}

// keepFileMounts is keepSubmounts for regular files. last is the second result of findLastBinding.
func (s *server) keepFileMounts(ctx context.Context, name nodeName, last *node, attributes *fs.Attributes) error {
	if last != nil && last.isRegular && (attributes == nil || attributes.Inode != last.inode) && name.name != getTemporaryName(last) {
		if _, isMoving := s.submounts.movingNodes.Load(last); isMoving {
			return errInterrupted
		}
		if s.nodes.findBinding(name) == last && s.findCoveredFile(last.inode) == last {
			if current, err := s.fileSystem.GetAttributes(ctx, last.inode); err == nil && current.LinkCount == 1 {
				s.startFileMove(last, nodeName{name.parentID, getTemporaryName(last)})
				return errInterrupted
			} else if fs.GetErrno(err) == unix.EIO {
				return errInterrupted
			}
		}
	}
	if attributes == nil || !attributes.IsRegular() || attributes.LinkCount != 1 {
		return nil
	}
	if bound := s.nodes.findBinding(name); bound != nil && bound.inode == attributes.Inode || !s.nodes.hasNode(attributes.Inode) {
		return nil
	}
	if file := s.findCoveredFile(attributes.Inode); file != nil && s.nodes.getName(file) != name {
		s.startFileMove(file, name)
		return errInterrupted // The caller can hold the lock of the directory.
	}
	return nil
}

func (s *server) startFileMove(file *node, newName nodeName) {
	if _, isMoving := s.submounts.movingNodes.LoadOrStore(file, nil); isMoving {
		return
	}
	move := &fileMove{file, s.nodes.getName(file), newName}
	if move.oldName == newName { // Another move has just ended.
		s.submounts.movingNodes.Delete(file)
		return
	}
	s.submounts.startedMoveCount.Add(1)
	s.cacheTasks.StartTask(func() {
		defer s.submounts.endedMoveCount.Add(1)
		defer s.submounts.movingNodes.Delete(file)
		s.submounts.moveMutex.Lock()
		defer s.submounts.moveMutex.Unlock()
		if err := s.runAsOwnCall(&ownCall{fileMove: move}, func() error { return s.renameEntry(move) }); err != nil && !errors.Is(err, unix.EINTR) {
			file.hasFailedMove.Store(true)
			s.logger.Warn("cannot keep the mounts on a renamed file", "name", move.oldName.name, "error", err)
		}
	})
}

// renameEntry must be called within runIsolated.
func (s *server) renameEntry(move *fileMove) error {
	root, err := s.connection.OpenRoot(unix.O_PATH)
	if err != nil {
		return err
	}
	defer unix.Close(root)
	// In a clone, no mount covers either parent. It needs CAP_SYS_ADMIN.
	if clone, err := unix.OpenTree(root, "", unix.AT_EMPTY_PATH|unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC); err == nil {
		defer unix.Close(clone)
		root = clone
	}
	var parents []int
	for _, name := range []nodeName{move.oldName, move.newName} {
		parent := s.nodes.findNode(name.parentID)
		if parent == nil {
			return unix.ESTALE
		}
		descriptor, err := fusedev.OpenPathAt(root, s.nodes.getPath(parent), unix.O_PATH)
		if err != nil {
			return err
		}
		defer unix.Close(descriptor)
		if parents = append(parents, descriptor); !s.connection.IsNodeDescriptor(descriptor, parent.id) {
			return unix.EXDEV // In another filesystem, the rename would take effect.
		}
	}
	renameFile := func() error {
		return unix.Renameat2(parents[0], move.oldName.name, parents[1], move.newName.name, unix.RENAME_NOREPLACE)
	}
	if err := renameFile(); !errors.Is(err, unix.EBUSY) {
		return err
	}
	// The kernel refuses to rename a mount point of the caller's namespace, so this temporary thread moves to an empty one.
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		return err
	}
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return err // The unmount would propagate.
	}
	if err := unix.Unmount("/", unix.MNT_DETACH); err != nil {
		return err
	}
	return renameFile()
}

// findFileMove returns the move that the thread of a request is making, or nil.
func (s *server) findFileMove(header *fuse.InHeader) *fileMove {
	if call := s.findOwnCall(header.Pid); call != nil {
		return call.fileMove
	}
	return nil
}

// answerMoveLookup serves the LOOKUP of one of the names of move.
func (s *server) answerMoveLookup(ctx context.Context, move *fileMove, parent *node, name string, out *fuse.EntryOut) error {
	file := move.file
	if move.oldName == (nodeName{parent.id, name}) {
		if s.nodes.findBinding(move.oldName) != file || !s.answerWithCachedFile(file, out) {
			return unix.ENOMEM // It fails the move, and detaches no entry.
		}
		return nil
	}
	if name != getTemporaryName(file) {
		if entry, err := s.fileSystem.ReadEntry(ctx, parent.inode, name); err != nil || entry.Inode != file.inode {
			return errInterrupted
		}
	}
	return unix.ENOENT
}

// answerWithCachedFile reports false if the kernel has no inode for file, and so could not discard the attributes.
func (s *server) answerWithCachedFile(file *node, out *fuse.EntryOut) bool {
	if !s.connection.InvalidateAttributes(file.id) {
		return false
	}
	s.nodes.addReference(file)
	out.NodeId = file.id
	encodeAttributes(&out.Attr, file, file.lastAttributes.Load())
	return true
}
