package dentry

import (
	"context"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
)

// Caller is the thread that has requested a change.
type Caller struct {
	ThreadID    uint32
	Credentials fs.Credentials
}

// Location is a name in a directory.
type Location struct {
	Parent *Node
	Name   string
}

// getNodeName returns the zero name for the zero Location.
func (l Location) getNodeName() nodeName {
	if l.Parent == nil {
		return nodeName{}
	}
	return nodeName{l.Parent.ID, l.Name}
}

// Unlink serves an UNLINK.
func (r *Resolver) Unlink(ctx context.Context, caller Caller, location Location) error {
	err := r.Nodes.removeRetaining(r.Nodes.FindChild(location), func() error {
		return r.FileSystem.Unlink(ctx, caller.Credentials, location.Parent.Inode, location.Name)
	})
	if err == nil {
		r.recordRemoval(location)
	}
	return err
}

// RemoveDirectory serves an RMDIR.
func (r *Resolver) RemoveDirectory(ctx context.Context, caller Caller, location Location) error {
	if err := r.submounts.keepFormerChildMounts(ctx, caller.ThreadID, r.Nodes.FindChild(location)); err != nil {
		return err
	}
	victim := r.findVictim(caller.ThreadID, location.getNodeName())
	err := r.FileSystem.RemoveDirectoryExpecting(ctx, caller.Credentials, location.Parent.Inode, location.Name, victim)
	if err == nil {
		r.recordRemoval(location)
	}
	return err
}

func (r *Resolver) recordRemoval(location Location) {
	r.Nodes.unbind(location.getNodeName())
	location.Parent.hasNewChange.Store(true)
}

// FinishOwnRename precedes Rename. It reports whether it has served the RENAME of threadID, which only moves the kernel's entry (filemove.go).
func (r *Resolver) FinishOwnRename(threadID uint32) (isServed bool, _ error) {
	move := r.submounts.findFileMove(threadID)
	if move == nil {
		return false, nil
	}
	if !move.isFileLookedUp.Load() {
		return true, unix.ESTALE // The kernel has used the grant of a directory that has taken the old name.
	}
	r.Nodes.rebind(move.file, move.newName, func(nodeName) {})
	return true, nil
}

// Rename serves a RENAME with the flags of renameat2. It passes names, not the nodes that the kernel
// looked up: another mount may have replaced either entry since, and fs checks both in its transaction.
func (r *Resolver) Rename(ctx context.Context, caller Caller, source, target Location, flags uint32) error {
	oldName, newName, isExchange := source.getNodeName(), target.getNodeName(), flags&unix.RENAME_EXCHANGE != 0
	moved, displaced := r.Nodes.findBinding(oldName), r.Nodes.findBinding(newName)
	var replaced *Node
	if !isExchange {
		replaced = displaced
	}
	if err := r.submounts.keepFormerChildMounts(ctx, caller.ThreadID, replaced); err != nil {
		return err
	}
	if err := r.prepareMove(ctx, oldName, moved); err != nil {
		return err
	}
	if isExchange {
		if err := r.prepareMove(ctx, newName, displaced); err != nil {
			return err
		}
		r.submounts.prepareExchange(moved, displaced)
	}
	var result fs.RenameResult
	if moved != nil {
		endMove := moved.beginMove(caller.ThreadID, source, isExchange)
		defer func() { endMove(result.Inode) }()
	}
	if displaced != nil && isExchange {
		endMove := displaced.beginMove(caller.ThreadID, target, true)
		defer func() { endMove(result.ReplacedInode) }()
	}
	victim := r.findVictim(caller.ThreadID, newName)
	if err := r.Nodes.removeRetaining(replaced, func() (err error) {
		result, err = r.FileSystem.RenameExpecting(ctx, caller.Credentials, source.Parent.Inode, source.Name, target.Parent.Inode, target.Name, flags, victim)
		return err
	}); err != nil {
		return err
	}
	target.Parent.RecordChange()
	r.Nodes.rename(oldName, newName, isExchange)
	return nil
}
