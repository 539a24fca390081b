package fs

import (
	"context"
	"fmt"
	"slices"
	"syscall"
)

// The flags of Rename, with the values of renameat2(2).
const (
	RenameNoReplace uint32 = 1 << iota
	RenameExchange
)

// RenameDirectoryOnly is the flag for a path with a trailing slash, which the kernel checks by itself. It cannot be combined.
const RenameDirectoryOnly uint32 = 1 << 31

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
	if flags != 0 && flags != RenameNoReplace && flags != RenameExchange && flags != RenameDirectoryOnly {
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
	if flags == RenameDirectoryOnly && !source.isDirectory() {
		return source.newError(syscall.ENOTDIR)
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

// checkNotAncestor fails with errno if entry is directory or an ancestor of it. The
// paths from both directories to a common ancestor, which is not below entry, become
// conditions, so concurrent moves cannot form a cycle. Nothing above it is locked.
func (a *attempt) checkNotAncestor(entry locatedEntry, directory accessRecord, errno syscall.Errno) error {
	if !entry.isDirectory() {
		return nil
	}
	ancestor, err := a.findCommonAncestor(entry.directory.inode, directory.inode)
	if err != nil {
		return err
	}
	if ancestor != RootInode {
		if _, err := a.checkPath(entry.directory.inode, ancestor); err != nil {
			return err
		}
	}
	path, err := a.checkPath(directory.inode, ancestor)
	if slices.Contains(path, entry.Inode) {
		return fmt.Errorf("directory %q contains the other name of the rename: %w", entry.Name, errno)
	}
	return err
}

// findCommonAncestor returns the lowest common ancestor of two directories, or
// the root if their loaded parents lead to none. It adds no condition.
func (a *attempt) findCommonAncestor(first, second uint64) (uint64, error) {
	inodes, isVisited := [2]uint64{first, second}, [2]map[uint64]bool{{}, {}}
	for hasAdvanced := true; hasAdvanced; {
		hasAdvanced = false
		for side, inode := range inodes {
			if isVisited[1-side][inode] {
				return inode, nil
			}
			if inode == RootInode || inode == 0 || isVisited[side][inode] {
				continue
			}
			key := makeAccessKey(inode)
			if err := a.loadValues(key); err != nil {
				return 0, err
			}
			isVisited[side][inode], inodes[side], hasAdvanced = true, decodeAccess(inode, a.values[key].value).parent, true
		}
	}
	return RootInode, nil
}

// checkPath returns the directories from inode up to ancestor, without the latter, and makes their parents conditions.
func (a *attempt) checkPath(inode, ancestor uint64) (path []uint64, err error) {
	for inode != ancestor {
		// Values from different instants can form a cycle, which the conditions then reject.
		if inode == 0 || slices.Contains(path, inode) {
			return path, fmt.Errorf("directory %#x is not reachable from the root: %w", path[0], syscall.ELOOP)
		}
		access, err := a.getAccess(inode)
		if err != nil {
			return path, err
		}
		path, inode = append(path, inode), access.parent
	}
	return path, nil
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
	moved, err := a.moveToProject(source, destination)
	a.setEntry(destination, moved)
	a.addMutations(buildStatUpdate(source.Inode))
	return err
}
