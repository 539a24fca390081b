package transfer

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

// transactionState holds the transaction that receives the writes and truncations of a File.
type transactionState struct {
	// mutex is held during a commit, so that no later change of the descriptor precedes it.
	// A request can wait for it with the inode lock, so its holder must wait for no cache.
	mutex   sync.Mutex
	current *openTransaction
}

type openTransaction struct {
	*fs.Transaction
	// writtenBytes is the sum of the lengths of the staged writes.
	writtenBytes atomic.Uint64
}

// getCurrent waits for a commit in progress. It returns nil if no transaction is open.
func (s *transactionState) getCurrent() *openTransaction {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.current
}

// endCurrent removes the open transaction, and passes it to end.
func (s *transactionState) endCurrent(end func(*openTransaction) error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	transaction := s.current
	if transaction == nil {
		return syscall.EINVAL
	}
	s.current = nil
	return end(transaction)
}

// stageChange passes the open transaction to stage, or its successor if another thread ends it first.
// isStaged is false if none is open, and the change must commit by itself.
func (s *transactionState) stageChange(stage func(*openTransaction) error) (isStaged bool, _ error) {
	for transaction := s.getCurrent(); transaction != nil; {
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

// HasTransaction reports whether a transaction is open. It waits for a commit in progress.
func (f *File) HasTransaction() bool { return f.transaction.getCurrent() != nil }

// FindTransaction returns the open transaction without waiting. It returns nil also while a commit is in progress.
func (f *File) FindTransaction() *fs.Transaction {
	if !f.transaction.mutex.TryLock() {
		return nil
	}
	defer f.transaction.mutex.Unlock()
	if f.transaction.current == nil {
		return nil
	}
	return f.transaction.current.Transaction
}

// BeginTransaction makes the later writes and truncations of f one transaction.
func (f *File) BeginTransaction(ctx context.Context, credentials fs.Credentials) error {
	f.transaction.mutex.Lock()
	defer f.transaction.mutex.Unlock()
	if f.transaction.current != nil {
		return syscall.EBUSY
	}
	transaction, err := f.file.Begin(ctx, credentials)
	if err == nil {
		f.transaction.current = &openTransaction{Transaction: transaction}
	}
	return err
}

// CommitTransaction commits the open transaction under the locks of processID. Unless expectedBytes is nil, it aborts instead if the
// lengths of the staged writes have another sum, because the kernel refuses some writes without a request.
func (f *File) CommitTransaction(ctx context.Context, processID uint32, expectedBytes *uint64) error {
	return f.transaction.endCurrent(func(transaction *openTransaction) error {
		transaction.FenceByProcess(processID)
		if writtenBytes := transaction.writtenBytes.Load(); expectedBytes != nil && *expectedBytes != writtenBytes {
			// An earlier failure of the transaction takes precedence.
			transaction.Fail(fmt.Errorf("the transaction has %d written bytes, not the expected %d: %w", writtenBytes, *expectedBytes, syscall.ECANCELED))
		}
		return transaction.Commit(ctx)
	})
}

// AbortTransaction discards the open transaction. It fails only if there is none.
func (f *File) AbortTransaction() error {
	return f.transaction.endCurrent(func(transaction *openTransaction) error {
		transaction.Abort()
		return nil
	})
}

// failTransaction keeps the open transaction, if there is one, from committing without a change that has failed with cause.
func (f *File) failTransaction(cause error) {
	if transaction := f.transaction.getCurrent(); transaction != nil {
		transaction.Fail(cause)
	}
}

func (f *File) stageWrite(ctx context.Context, call *caller.Call, offset int64, isAppend bool) (isStaged bool, _ error) {
	return f.transaction.stageChange(func(transaction *openTransaction) (err error) {
		switch {
		case isAppend:
			err = syscall.EINVAL // The end of the file is unknown until the commit.
		case call.IsShortened:
			err = syscall.EFBIG // The kernel would refuse the rest without a request.
		default:
			err = transaction.WriteFrom(ctx, call, offset, call.Length)
		}
		if err == nil {
			transaction.writtenBytes.Add(uint64(call.Length))
		}
		return err
	})
}

// stageTruncation returns the committed attributes, which it leaves unchanged.
func (f *File) stageTruncation(ctx context.Context, fileSystem *fs.FileSystem, size int64) (attributes *fs.Attributes, isStaged bool, err error) {
	isStaged, err = f.transaction.stageChange(func(transaction *openTransaction) (err error) {
		if attributes, err = fileSystem.GetAttributes(ctx, f.file.GetInode()); err != nil {
			transaction.Fail(err)
		}
		return transaction.Truncate(ctx, size)
	})
	if !isStaged {
		return nil, false, nil
	}
	return attributes, true, err
}

// StageAllocation stages an fallocate of processID up to endOffset if a transaction is open. After EOPNOTSUPP, posix_fallocate of
// the C library would write a zero to each block in which it reads one, and its reads do not see the staged bytes.
func (f *File) StageAllocation(processID, mode uint32, endOffset int64) (isStaged bool, _ error) {
	return f.transaction.stageChange(func(transaction *openTransaction) error {
		if mode != 0 {
			return syscall.EOPNOTSUPP
		}
		transaction.FenceByProcess(processID)
		return transaction.Extend(endOffset)
	})
}
