package fs

import (
	"context"
	"fmt"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// recoveryStride separates the inode counters, and the epochs, of consecutive
	// recoveries. It allows for 63 recoveries of the range that holds the counter.
	recoveryStride = 1 << 40
	// maxLostInodeCount bounds the inode numbers that were reserved after the last entry of a surviving replica.
	maxLostInodeCount = 1 << 32
)

// Format creates the root directory and the epoch key, unless they exist.
func Format(ctx context.Context, client *kvclient.Client) error {
	if _, err := client.CommitIdempotent(ctx, buildRoot()...); err != nil {
		return fmt.Errorf("create the root directory: %w", err)
	}
	if _, err := client.CommitIdempotent(ctx, buildEpochRaise(1)); err != nil {
		return fmt.Errorf("create the reclamation epoch: %w", err)
	}
	return nil
}

// buildRoot creates the root unless it exists. Like /tmp, it is writable by all users and has the sticky bit.
func buildRoot() []*wire.Operation {
	operations := buildInode(accessRecord{inode: RootInode, mode: syscall.S_IFDIR | syscall.S_ISVTX | 0o777, parent: RootInode}, 2)
	for _, operation := range operations {
		operation.WithGuards(kvclient.IsAbsent())
	}
	return operations
}

func buildEpochRaise(epoch int64, changes ...*wire.FieldChange) *wire.Operation {
	return kvclient.Update(schema.EpochGroup, schema.EpochKey(), append(changes, kvclient.RaiseField(schema.EpochFieldCurrent, epoch))...).WithMark()
}

// BuildRecoveryOperations returns what a range that has lost entries must apply before
// any request, as far as it contains their groups. No inode number is then used twice.
// recoveryNumber exceeds the number of each earlier recovery of the range, and isEmpty is set if it lost all entries.
func BuildRecoveryOperations(recoveryNumber int64, isEmpty bool) []*wire.Operation {
	operations := []*wire.Operation{
		kvclient.Update(schema.CounterGroup, schema.InodeCounterKey(), kvclient.AddToField(schema.CounterFieldAllocated, maxLostInodeCount)),
		kvclient.Update(schema.CounterGroup, schema.InodeCounterKey(), kvclient.RaiseField(schema.CounterFieldAllocated, recoveryNumber*recoveryStride)),
	}
	// Running clients and reclaimers remember epochs, so the new one must be above them. As after an outage, the timeout of each session begins with it.
	epoch := recoveryNumber * recoveryStride
	changes := []*wire.FieldChange{kvclient.RaiseField(schema.EpochFieldRecovery, epoch+schema.SessionTimeoutEpochs)}
	for index := range uint32(schema.SessionGroupCount) {
		changes = append(changes, kvclient.RaiseField(schema.EpochFieldFirstOutage+index, epoch))
	}
	operations = append(operations, buildEpochRaise(epoch, changes...))
	if isEmpty {
		operations = append(operations, buildRoot()...)
	}
	return operations
}
