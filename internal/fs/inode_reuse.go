package fs

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
)

// errInodeExists reports a new number that an inode has already. A restore of the cluster takes
// the counter back, so it hands out again the blocks from which running clients have created inodes.
var errInodeExists = fmt.Errorf("the allocated inode number is in use: %w", syscall.EAGAIN)

// requireUnusedInode makes the commit conditional on the absence of inode, whose access key is the last one to be deleted.
func (a *attempt) requireUnusedInode(inode uint64) error {
	if a.allowsSpeculation {
		a.addCheck(readSnapshotID{}, kvclient.Check(inode, schema.AccessKey(), kvclient.IsAbsent()))
		return nil
	}
	value, err := a.getValue(makeAccessKey(inode))
	if err == nil && value != nil {
		return errInodeExists
	}
	return err
}

// createWithNewInode is createWithNewInodes for one inode.
func (a *inodeAllocator) createWithNewInode(ctx context.Context, parent uint64, mode uint32, create func(inode uint64) error) error {
	return a.createWithNewInodes(ctx, parent, []uint32{mode}, func(inodes []uint64) error { return create(inodes[0]) })
}

// createWithNewInodes calls create with the number of a child of parent for each of modes, and with another block's while one is in use.
func (a *inodeAllocator) createWithNewInodes(ctx context.Context, parent uint64, modes []uint32, create func(inodes []uint64) error) (err error) {
	inodes := make([]uint64, len(modes))
	for {
		for index, mode := range modes {
			if inodes[index], err = a.allocateInode(ctx, parent, mode); err != nil {
				return err
			}
		}
		if err := create(inodes); !errors.Is(err, errInodeExists) {
			return err
		}
		if err := a.mutex.Lock(ctx); err != nil {
			return err
		}
		a.usedCounter = a.lastCounter
		a.mutex.Unlock()
	}
}
