package mount

import (
	"context"
	"encoding/binary"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
	"github.com/nereidfs/nereid/internal/fs/mount/pagereads"
)

// The ioctl commands of a transaction on a descriptor.
const (
	// IoctlBegin, _IO('N', 0x80), makes the later writes and truncations of the descriptor one transaction.
	IoctlBegin = 0x4e80
	// IoctlCommit makes the transaction durable and visible.
	IoctlCommit = 0x4e81
	// IoctlAbort discards the transaction, as the last close of the descriptor does.
	IoctlAbort = 0x4e82
	// IoctlCommitBytes, _IOW('N', 0x83, uint64_t), is IoctlCommit if its argument is the sum
	// of the lengths of the transaction's writes. Otherwise it aborts, and fails with ECANCELED.
	IoctlCommitBytes = 0x40084e83
)

func (s *server) Ioctl(interrupted <-chan struct{}, input *fuse.IoctlIn, argument []byte, _ *fuse.IoctlOut, result []byte) fuse.Status {
	if command, isFlagIoctl := flagIoctls[input.Cmd]; isFlagIoctl {
		return s.serveFlagIoctl(&input.InHeader, command, argument, result)
	}
	if input.Cmd == IoctlWaitForEntry && input.Flags&fuse.IOCTL_DIR != 0 {
		return s.waitForEntry(interrupted, &input.InHeader, argument)
	}
	isKnown := input.Cmd >= IoctlBegin && input.Cmd <= IoctlAbort || input.Cmd == IoctlCommitBytes ||
		input.Cmd == IoctlRequireMaxSize || input.Cmd == IoctlChangeMetadata
	if !isKnown || input.Flags&fuse.IOCTL_DIR != 0 {
		return fuse.Status(syscall.ENOTTY)
	}
	return s.serveFile(&input.InHeader, input.Fh, func(ctx context.Context, handle *fileHandle) error {
		switch input.Cmd {
		case IoctlBegin:
			return handle.transfers.BeginTransaction(ctx, getCredentials(&input.InHeader))
		case IoctlCommit:
			return s.commitTransaction(ctx, &input.InHeader, handle, nil)
		case IoctlCommitBytes:
			return s.commitTransaction(ctx, &input.InHeader, handle, new(binary.NativeEndian.Uint64(argument)))
		case IoctlRequireMaxSize, IoctlChangeMetadata:
			return s.addCommitCondition(ctx, input, handle, argument)
		default:
			return handle.transfers.AbortTransaction()
		}
	})
}

func (s *server) commitTransaction(ctx context.Context, header *fuse.InHeader, handle *fileHandle, expectedBytes *uint64) error {
	if !handle.transfers.HasTransaction() {
		return syscall.EINVAL
	}
	// The commit must overwrite earlier stores.
	if err := s.mappings.FlushStores(ctx, handle.node.Inode); err != nil {
		return err
	}
	var change fs.PendingChange
	if err := handle.transfers.CommitTransaction(change.Defer(ctx), caller.FindProcessID(header.Pid), expectedBytes); err != nil {
		return err
	}
	if err := s.fileSystem.WaitForCaches(ctx, &change); err != nil {
		return err
	}
	return s.completeChange(header, handle.node, pagereads.NewSuffix(0), 0)
}

func allocateSpace(ctx context.Context, input *fuse.FallocateIn, handle *fileHandle) error {
	if isStaged, err := handle.transfers.StageAllocation(caller.FindProcessID(input.Pid), input.Mode, int64(input.Offset+input.Length)); isStaged {
		return err
	}
	return handle.fenceByProcess(input.Pid).Allocate(ctx, getCredentials(&input.InHeader), input.Mode, int64(input.Offset), int64(input.Length))
}
