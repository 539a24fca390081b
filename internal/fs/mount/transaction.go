package mount

import (
	"context"
	"errors"
	"sync"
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

// transactionState holds the transaction of a descriptor.
type transactionState struct {
	// mutex is held during a commit, so that no later change of the descriptor precedes it.
	// A request can wait for it with the inode lock, so its holder must wait for no cache.
	mutex   sync.Mutex
	current *fs.Transaction
}

// getCurrent waits for a commit in progress. It returns nil if no transaction is open.
func (s *transactionState) getCurrent() *fs.Transaction {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.current
}

// endCurrent removes the open transaction, and passes it to end.
func (s *transactionState) endCurrent(end func(*fs.Transaction) error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	transaction := s.current
	if transaction == nil {
		return syscall.EINVAL
	}
	s.current = nil
	return end(transaction)
}

// stageChange passes transaction to stage, or its successor if another thread has ended it.
// isStaged is false if none is open, and the change must commit by itself.
func (s *transactionState) stageChange(transaction *fs.Transaction, stage func(*fs.Transaction) error) (isStaged bool, _ error) {
	for transaction != nil {
		previous, err := transaction, stage(transaction)
		if errors.Is(err, fs.ErrTransactionEnded) {
			transaction = s.getCurrent()
		}
		if transaction == previous {
			return true, err
		}
	}
	return false, nil
}

func (s *server) Ioctl(_ <-chan struct{}, input *fuse.IoctlIn, _ []byte, _ *fuse.IoctlOut, _ []byte) fuse.Status {
	if input.Cmd < IoctlBegin || input.Cmd > IoctlAbort || input.Flags&fuse.IOCTL_DIR != 0 {
		return fuse.Status(syscall.ENOTTY)
	}
	return s.serveFile(&input.InHeader, input.Fh, func(ctx context.Context, handle *fileHandle) error {
		switch input.Cmd {
		case IoctlBegin:
			return beginTransaction(ctx, getCredentials(&input.InHeader), handle)
		case IoctlCommit:
			return s.commitTransaction(ctx, input.Pid, handle)
		default:
			return handle.transaction.endCurrent(abortTransaction)
		}
	})
}

func beginTransaction(ctx context.Context, credentials fs.Credentials, handle *fileHandle) (err error) {
	state := &handle.transaction
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if state.current != nil {
		return syscall.EBUSY
	}
	state.current, err = handle.file.Begin(ctx, credentials)
	return err
}

func (s *server) commitTransaction(ctx context.Context, threadID uint32, handle *fileHandle) error {
	if handle.transaction.getCurrent() == nil {
		return syscall.EINVAL
	}
	s.flushNodes(handle.inode, nil) // The commit must overwrite earlier stores.
	var change fs.PendingChange
	if err := handle.transaction.endCurrent(func(transaction *fs.Transaction) error { return transaction.Commit(change.Defer(ctx)) }); err != nil {
		return err
	}
	if err := s.fileSystem.WaitForCaches(ctx, &change); err != nil {
		return err
	}
	return s.getCache(handle.node).completeChange(ctx, threadID, 0)
}

func abortTransaction(transaction *fs.Transaction) error {
	transaction.Abort()
	return nil
}

// truncateInTransaction is stageChange of a truncation. It returns the committed attributes, which it leaves unchanged.
func (s *server) truncateInTransaction(ctx context.Context, transaction *fs.Transaction, handle *fileHandle, size int64) (attributes *fs.Attributes, isStaged bool, err error) {
	isStaged, err = handle.transaction.stageChange(transaction, func(transaction *fs.Transaction) (err error) {
		if attributes, err = s.fileSystem.GetAttributes(ctx, handle.node.inode); err != nil {
			transaction.Fail(err)
		}
		return transaction.Truncate(ctx, size)
	})
	return attributes, isStaged, err
}

// allocateSpace stages an extension in a transaction. After EOPNOTSUPP, posix_fallocate of the C library
// would write a zero to each block in which it reads one, and its reads do not see the staged bytes.
func allocateSpace(ctx context.Context, input *fuse.FallocateIn, handle *fileHandle) error {
	if isStaged, err := handle.transaction.stageChange(handle.transaction.getCurrent(), func(transaction *fs.Transaction) error {
		if input.Mode != 0 {
			return syscall.EOPNOTSUPP
		}
		return transaction.Extend(int64(input.Offset + input.Length))
	}); isStaged {
		return err
	}
	return handle.fenceByProcess(input.Pid).Allocate(ctx, getCredentials(&input.InHeader), input.Mode, int64(input.Offset), int64(input.Length))
}
