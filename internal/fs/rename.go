package fs

import (
	"context"
	"fmt"
	"syscall"
)

// The flags of Rename, with the values of renameat2(2).
const (
	RenameNoReplace uint32 = 1 << iota
	RenameExchange
)

// RenameResult names the inodes that a rename affected.
type RenameResult struct {
	Inode uint64
	// ReplacedInode had the new name before, or is 0. If it equals Inode, both
	// names are links of one file, and nothing has changed.
	ReplacedInode uint64
}

// Rename moves an entry atomically, as renameat2(2) does.
func (f *FileSystem) Rename(ctx context.Context, credentials Credentials, oldParent uint64, oldName string, newParent uint64, newName string, flags uint32) (RenameResult, error) {
	return f.RenameExpecting(ctx, credentials, oldParent, oldName, newParent, newName, flags, 0)
}

// RenameExpecting is Rename for a caller that will treat expectedDirectory as
// replaced. It fails with ESTALE if that directory has moved away from newName.
func (f *FileSystem) RenameExpecting(ctx context.Context, credentials Credentials, oldParent uint64, oldName string, newParent uint64, newName string, flags uint32, expectedDirectory uint64) (RenameResult, error) {
	if flags != 0 && flags != RenameNoReplace && flags != RenameExchange {
		return RenameResult{}, fmt.Errorf("rename flags %#x are not supported: %w", flags, syscall.EINVAL)
	}
	for _, name := range []string{oldName, newName} {
		if err := validateName(name); err != nil {
			return RenameResult{}, err
		}
	}
	var source, destination locatedEntry
	_, err := f.runTransaction(ctx, newParent, func(a *attempt) error {
		err := a.loadValues(makeAccessKey(oldParent), makeEntryKey(oldParent, oldName), makeAccessKey(newParent), makeEntryKey(newParent, newName))
		if err != nil {
			return err
		}
		if source, err = a.getEntry(credentials, oldParent, oldName); err != nil {
			return err
		}
		if !source.exists() {
			return source.newError(syscall.ENOENT)
		}
		if destination, err = a.getEntry(credentials, newParent, newName); err != nil {
			return err
		}
		if err := a.renameEntry(credentials, source, destination, flags); err != nil || flags == RenameExchange {
			return err
		}
		return a.checkNotMoved(expectedDirectory, destination)
	})
	if err != nil {
		return RenameResult{}, err
	}
	return RenameResult{Inode: source.Inode, ReplacedInode: destination.Inode}, nil
}

// renameEntry makes its checks in the order of Linux, so that the errno is the same.
func (a *attempt) renameEntry(credentials Credentials, source, destination locatedEntry, flags uint32) error {
	isExchange := flags == RenameExchange
	if flags == RenameNoReplace && destination.exists() {
		return destination.newError(syscall.EEXIST)
	}
	if isExchange && !destination.exists() {
		return destination.newError(syscall.ENOENT)
	}
	if err := a.checkNotAncestor(source, destination.directory, syscall.EINVAL); err != nil {
		return err
	}
	ancestorErrno, expectsDirectory := syscall.ENOTEMPTY, source.isDirectory()
	if isExchange {
		ancestorErrno, expectsDirectory = syscall.EINVAL, destination.isDirectory()
	}
	if err := a.checkNotAncestor(destination, source.directory, ancestorErrno); err != nil {
		return err
	}
	if source.Inode == destination.Inode {
		return nil
	}
	if err := a.checkReplaceable(credentials, source, source.isDirectory()); err != nil {
		return err
	}
	if err := a.checkReplaceable(credentials, destination, expectsDirectory); err != nil {
		return err
	}
	if err := a.moveEntry(credentials, source, destination); err != nil {
		return err
	}
	if isExchange {
		return a.moveEntry(credentials, destination, source)
	}
	a.setEntry(source, Entry{})
	return a.dropLink(destination)
}

// checkNotAncestor fails with errno if entry is directory or an ancestor of it.
// The parent of each ancestor becomes a condition, so concurrent moves cannot form a cycle.
func (a *attempt) checkNotAncestor(entry locatedEntry, directory accessRecord, errno syscall.Errno) error {
	if !entry.isDirectory() {
		return nil
	}
	// Values from different instants can form a cycle, which the conditions then reject.
	isVisited := map[uint64]bool{}
	// The walk can end at the entry's own directory, which is not below the entry.
	for directory.inode != RootInode && directory.inode != entry.directory.inode {
		if directory.inode == entry.Inode {
			return fmt.Errorf("directory %q contains the other name of the rename: %w", entry.Name, errno)
		}
		if isVisited[directory.inode] || directory.parent == 0 {
			return fmt.Errorf("directory %#x is not reachable from the root: %w", directory.inode, syscall.ELOOP)
		}
		isVisited[directory.inode] = true
		var err error
		if directory, err = a.getAccess(directory.parent); err != nil {
			return err
		}
	}
	return nil
}

// moveEntry gives the inode of source the name of destination.
func (a *attempt) moveEntry(credentials Credentials, source, destination locatedEntry) error {
	if source.isDirectory() && source.directory.inode != destination.directory.inode {
		access, err := a.getAccess(source.Inode)
		if err != nil {
			return err
		}
		// The move changes the directory's ".." entry.
		if err := credentials.checkPermission(access, MayWrite); err != nil {
			return err
		}
		access.parent = destination.directory.inode
		a.putAccess(access)
	}
	a.setEntry(destination, source.Entry)
	a.addMutations(buildStatUpdate(source.Inode))
	return nil
}
