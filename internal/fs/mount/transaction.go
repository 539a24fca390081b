package mount

import (
	"context"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/nereidfs/nereid/internal/fs"
)

// The ioctl commands of a transaction on a descriptor: _IO('N', 0x80) and the next two.
const (
	// IoctlBegin makes the later writes and truncations of the descriptor one transaction.
	IoctlBegin = 0x4e80 + iota
	// IoctlCommit makes the transaction durable and visible.
	IoctlCommit
	// IoctlAbort discards the transaction, as the last close of the descriptor does.
	IoctlAbort
)

func (s *server) Ioctl(_ <-chan struct{}, input *fuse.IoctlIn, _ []byte, _ *fuse.IoctlOut, _ []byte) fuse.Status {
	if input.Cmd < IoctlBegin || input.Cmd > IoctlAbort || input.Flags&fuse.IOCTL_DIR != 0 {
		return fuse.Status(syscall.ENOTTY)
	}
	return s.serveFile(&input.InHeader, input.Fh, func(ctx context.Context, handle *fileHandle) error {
		if input.Cmd == IoctlBegin {
			return beginTransaction(ctx, getCredentials(&input.InHeader), handle)
		}
		transaction := handle.transaction.Swap(nil)
		if transaction == nil {
			return syscall.EINVAL
		}
		if input.Cmd == IoctlCommit {
			s.flushNodes(handle.inode, nil) // The commit must overwrite earlier stores.
			if err := transaction.Commit(ctx); err != nil {
				return err
			}
			return s.getCache(handle.node).completeChange(ctx, input.Pid, 0)
		}
		transaction.Abort()
		return nil
	})
}

func beginTransaction(ctx context.Context, credentials fs.Credentials, handle *fileHandle) error {
	transaction, err := handle.file.Begin(ctx, credentials)
	if err != nil {
		return err
	}
	if !handle.transaction.CompareAndSwap(nil, transaction) {
		transaction.Abort()
		return syscall.EBUSY
	}
	return nil
}

// truncateInTransaction stages a truncation, and returns the committed attributes, which it leaves unchanged.
func (s *server) truncateInTransaction(ctx context.Context, transaction *fs.Transaction, target *node, size int64) (*fs.Attributes, error) {
	attributes, err := s.fileSystem.GetAttributes(ctx, target.inode)
	if err != nil {
		transaction.Fail(err)
	}
	return attributes, transaction.Truncate(ctx, size)
}

// allocateSpace stages an extension in a transaction. After EOPNOTSUPP, posix_fallocate of the C library
// would write a zero to each block in which it reads one, and its reads do not see the staged bytes.
func allocateSpace(ctx context.Context, input *fuse.FallocateIn, handle *fileHandle) error {
	switch transaction := handle.transaction.Load(); {
	case transaction == nil:
		return handle.fenceByProcess(input.Pid).Allocate(ctx, getCredentials(&input.InHeader), input.Mode, int64(input.Offset), int64(input.Length))
	case input.Mode != 0:
		return syscall.EOPNOTSUPP
	default:
		return transaction.Extend(int64(input.Offset + input.Length))
	}
}
