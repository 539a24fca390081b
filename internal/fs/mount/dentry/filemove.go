package dentry

// No LOOKUP reply moves the entry of a regular file. If one with a mount on it has been renamed elsewhere, the mount therefore
// renames it too, and answers that call without a commit. The store cannot name the path of a file, so a lookup of
// the old name only moves the entry to a temporary one. See submounts.go.

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
)

// fileScanInterval separates the searches of other namespaces for renamed files, which are far more frequent than renamed directories.
const fileScanInterval = time.Second

// fileMove is the state of the mount's own rename.
type fileMove struct {
	file             *Node
	oldName, newName nodeName
	// isFileLookedUp reports that a LOOKUP of the rename has found file.
	isFileLookedUp atomic.Bool
}

// findCoveredFile returns a node of inode that has a mount on it and that the mount can move, or nil.
func (k *submountKeeper) findCoveredFile(inode uint64) *Node {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.updateSubmountsLocked(time.Since(k.nextScanTime) > fileScanInterval)
	for file := range k.files {
		// Nothing shows which of several links has replaced the name.
		last := file.LastAttributes.Load()
		hasOneLink := last != nil && last.LinkCount == 1
		isMovable := file.move.Load() == nil && !file.hasFailedMove.Load()
		if file.Inode == inode && hasOneLink && isMovable {
			return file
		}
	}
	return nil
}

// keepFileMounts is keepSubmounts for regular files. last is the second result of findLastBinding.
func (k *submountKeeper) keepFileMounts(ctx context.Context, name nodeName, last *Node, attributes *fs.Attributes) error {
	if last != nil && last.IsRegular && !isNodeOf(last, attributes) && name.name != getTemporaryName(last) {
		if _, isMoving := k.movingNodes.Load(last); isMoving {
			return ErrKeepEntry
		}
		if k.Nodes.findBinding(name) == last && k.findCoveredFile(last.Inode) == last {
			if current, err := k.FileSystem.GetAttributes(ctx, last.Inode); err == nil && current.LinkCount == 1 {
				k.startFileMove(last, nodeName{name.parentID, getTemporaryName(last)})
				return ErrKeepEntry
			} else if fs.GetErrno(err) == unix.EIO {
				return ErrKeepEntry
			}
		}
	}
	if attributes == nil || !attributes.IsRegular() || attributes.LinkCount != 1 {
		return nil
	}
	if bound := k.Nodes.findBinding(name); bound != nil && bound.Inode == attributes.Inode || !k.Nodes.HasNode(attributes.Inode) {
		return nil
	}
	if file := k.findCoveredFile(attributes.Inode); file != nil && k.Nodes.getName(file) != name {
		k.startFileMove(file, name)
		return ErrKeepEntry // The caller can hold the lock of the directory.
	}
	return nil
}

func (k *submountKeeper) startFileMove(file *Node, newName nodeName) {
	if _, isMoving := k.movingNodes.LoadOrStore(file, nil); isMoving {
		return
	}
	move := &fileMove{file: file, oldName: k.Nodes.getName(file), newName: newName}
	if move.oldName == newName { // Another move has just ended.
		k.movingNodes.Delete(file)
		return
	}
	k.startedMoveCount.Add(1)
	k.tasks.StartTask(func() {
		defer k.endedMoveCount.Add(1)
		defer k.movingNodes.Delete(file)
		k.moveMutex.Lock()
		defer k.moveMutex.Unlock()
		if err := k.RunOwnCall(func() error { return k.renameEntry(move) }); err != nil && !errors.Is(err, unix.EINTR) {
			file.hasFailedMove.Store(true)
			k.Logger.Warn("cannot keep the mounts on a renamed file", "name", move.oldName.name, "error", err)
		}
	})
}

// renameEntry must be called within RunOwnCall.
func (k *submountKeeper) renameEntry(move *fileMove) error {
	defer k.recordOwnCall(move)()
	root, err := k.Connection.OpenRoot(unix.O_PATH)
	if err != nil {
		return err
	}
	defer unix.Close(root)
	// In a clone, no mount covers either parent. Older kernels clone no detached mount, which has no mounts on it either.
	if clone, err := unix.OpenTree(root, "", unix.AT_EMPTY_PATH|unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC); err == nil {
		defer unix.Close(clone)
		root = clone
	}
	var parents []int
	for _, name := range []nodeName{move.oldName, move.newName} {
		parent := k.Nodes.FindNode(name.parentID)
		if parent == nil {
			return unix.ESTALE
		}
		descriptor, err := fusedev.OpenPathAt(root, k.Nodes.getPath(parent), unix.O_PATH)
		if err != nil {
			return err
		}
		defer unix.Close(descriptor)
		if parents = append(parents, descriptor); !k.Connection.IsNodeDescriptor(descriptor, parent.ID) {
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

// findFileMove returns the move that threadID is making, or nil.
func (k *submountKeeper) findFileMove(threadID uint32) *fileMove {
	value, _ := k.ownCalls.Load(threadID)
	move, _ := value.(*fileMove)
	return move
}

// answerMoveLookup serves the LOOKUP of one of the names of move.
func (k *submountKeeper) answerMoveLookup(ctx context.Context, move *fileMove, parent *Node, name string) (Entry, error) {
	file := move.file
	if move.oldName == (nodeName{parent.ID, name}) {
		if k.Nodes.findBinding(move.oldName) == file {
			if entry, isCached := k.repeatFileEntry(file); isCached {
				move.isFileLookedUp.Store(true)
				return entry, nil
			}
		}
		return Entry{}, unix.ENOMEM // It fails the move, and detaches no entry.
	}
	if name != getTemporaryName(file) {
		if entry, err := k.FileSystem.ReadEntry(ctx, parent.Inode, name); err != nil || entry.Inode != file.Inode {
			return Entry{}, ErrKeepEntry
		}
	}
	return Entry{}, unix.ENOENT
}

// repeatFileEntry reports false if the kernel has no inode for file, and so could not discard the attributes.
func (k *submountKeeper) repeatFileEntry(file *Node) (_ Entry, isCached bool) {
	if !k.Connection.InvalidateAttributes(file.ID) {
		return Entry{}, false
	}
	return k.Nodes.repeatEntry(file), true
}
