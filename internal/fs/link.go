package fs

import (
	"context"
	"fmt"
	"math"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
)

// Link gives inode another name. An inode with no name can get one only if this
// client made it with CreateUnnamed, without O_EXCL, and still has it open.
func (f *FileSystem) Link(ctx context.Context, credentials Credentials, inode, parent uint64, name string) (*Attributes, error) {
	return f.linkInode(ctx, credentials, inode, parent, name, false, Replacement{})
}

// linkInode implements Link. If replaces is set, a file that replacement allows loses the name, and there are no attributes.
func (f *FileSystem) linkInode(ctx context.Context, credentials Credentials, inode, parent uint64, name string, replaces bool, replacement Replacement) (*Attributes, error) {
	var access accessRecord
	// Only the anchor returns values. A replacement contends for the name, and only a key of the anchor can be reserved.
	anchorGroup, addLink := parent, buildStatUpdate(inode, kvclient.AddToField(schema.StatFieldLinkCount, 1)).WithSpaceCheck()
	if !replaces {
		anchorGroup, addLink = inode, addLink.WithReturnedValue()
	}
	outcome, err := f.runTransaction(ctx, anchorGroup, func(a *attempt) error {
		entry, err := a.getEntry(credentials, parent, name)
		if err != nil {
			return err
		}
		if entry.exists() && !replaces {
			return entry.newError(syscall.EEXIST)
		}
		if err := a.checkReplacement(credentials, entry, replacement); err != nil {
			return err
		}
		if access, err = a.getAccess(inode); err != nil {
			return err
		}
		mayBeUnnamed := f.openTable.isLinkable(inode)
		if err := a.checkLinkable(access, mayBeUnnamed); err != nil {
			return err
		}
		if a.addMutations(addLink); mayBeUnnamed {
			a.addMutations(buildRetentionEnd(inode))
		}
		link, err := a.linkToProject(access, entry)
		if err != nil {
			return err
		}
		a.setEntry(entry, link)
		return a.dropLink(entry)
	})
	if err != nil {
		return nil, err
	}
	f.openTable.setLinkable(inode, false)
	if replaces {
		return nil, nil
	}
	return makeAttributes(access, outcome.Values[0]), nil
}

func (a *attempt) checkLinkable(access accessRecord, mayBeUnnamed bool) error {
	if access.isDirectory() {
		return fmt.Errorf("directory %#x cannot have a hard link: %w", access.inode, syscall.EPERM)
	}
	if !mayBeUnnamed {
		if hasName, err := a.isStatFieldWithin(access.inode, schema.StatFieldLinkCount, 1, math.MaxInt64); err != nil {
			return err
		} else if !hasName {
			return fmt.Errorf("inode %#x has been unlinked: %w", access.inode, syscall.ENOENT)
		}
	}
	isBelowLimit, err := a.isStatFieldWithin(access.inode, schema.StatFieldLinkCount, 0, MaxLinkCount-1)
	if err == nil && !isBelowLimit {
		return fmt.Errorf("inode %#x has %d links: %w", access.inode, MaxLinkCount, syscall.EMLINK)
	}
	return err
}

// Unlink removes a name that is not a directory's.
func (f *FileSystem) Unlink(ctx context.Context, credentials Credentials, parent uint64, name string) error {
	return f.removeEntry(ctx, credentials, parent, name, false, 0)
}

// RemoveDirectory removes an empty directory.
func (f *FileSystem) RemoveDirectory(ctx context.Context, credentials Credentials, parent uint64, name string) error {
	return f.RemoveDirectoryExpecting(ctx, credentials, parent, name, 0)
}

// RemoveDirectoryExpecting is RemoveDirectory for a caller that will treat
// expectedDirectory as removed. It fails with ESTALE if that directory has moved away from name.
func (f *FileSystem) RemoveDirectoryExpecting(ctx context.Context, credentials Credentials, parent uint64, name string, expectedDirectory uint64) error {
	return f.removeEntry(ctx, credentials, parent, name, true, expectedDirectory)
}

func (f *FileSystem) removeEntry(ctx context.Context, credentials Credentials, parent uint64, name string, expectsDirectory bool, expectedDirectory uint64) error {
	_, err := f.runTransaction(ctx, parent, func(a *attempt) error {
		entry, err := a.getEntry(credentials, parent, name)
		if err != nil {
			return err
		}
		if !entry.exists() {
			return entry.newError(syscall.ENOENT)
		}
		if err := a.removeEntry(credentials, entry, expectsDirectory); err != nil {
			return err
		}
		return a.checkNotMoved(expectedDirectory, entry)
	})
	return err
}

func (a *attempt) removeEntry(credentials Credentials, entry locatedEntry, expectsDirectory bool) error {
	if err := a.checkReplaceable(credentials, entry, expectsDirectory); err != nil {
		return err
	}
	a.setEntry(entry, Entry{})
	return a.dropLink(entry)
}
