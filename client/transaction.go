package client

import (
	"cmp"
	"context"
	iofs "io/fs"
	"os"
	"sync/atomic"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs"
)

// Transaction is a sequence of writes and truncations of one file that takes
// effect atomically at Commit. Its bytes stream to the cluster as they are
// written, so its size is unlimited and its memory is bounded. It holds no lock:
// other clients read and write the file meanwhile, and where writes overlap, the
// later commit wins. If the process dies, the cluster discards the bytes.
//
// It is safe for concurrent use. The caller must call Commit or Abort.
type Transaction struct {
	ctx         context.Context
	client      *Client
	path        string
	transaction *fs.Transaction
	// offset is where the next Write begins.
	offset atomic.Int64
}

// BeginWrite starts a transaction that changes the file at path in place. If
// there is no such file, Commit creates it with permissions.
func (c *Client) BeginWrite(ctx context.Context, path string, permissions iofs.FileMode) (*Transaction, error) {
	transaction, err := c.fileSystem.BeginWrite(ctx, c.credentials, path, encodePermissions(permissions), false)
	return c.newTransaction(ctx, path, transaction, newPathError("open", path, err))
}

// BeginReplace starts a transaction on a new, empty file, which Commit atomically
// puts at path. Whoever has the previous file open keeps its content.
func (c *Client) BeginReplace(ctx context.Context, path string, permissions iofs.FileMode) (*Transaction, error) {
	transaction, err := c.fileSystem.BeginWrite(ctx, c.credentials, path, encodePermissions(permissions), true)
	return c.newTransaction(ctx, path, transaction, newPathError("open", path, err))
}

// Begin starts a transaction on the file, which must be open for writing without
// os.O_APPEND, and must stay open until the transaction ends.
func (f *File) Begin() (*Transaction, error) {
	var transaction *fs.Transaction
	err := f.runCall("begin", func() (err error) {
		if f.flags&os.O_APPEND != 0 {
			return syscall.EINVAL
		}
		transaction, err = f.handle.Begin(f.ctx, f.client.credentials)
		return err
	})
	return f.client.newTransaction(f.ctx, f.path, transaction, err)
}

func (c *Client) newTransaction(ctx context.Context, path string, transaction *fs.Transaction, err error) (*Transaction, error) {
	if err != nil {
		return nil, err
	}
	return &Transaction{ctx: ctx, client: c, path: path, transaction: transaction}, nil
}

// WriteFile atomically creates or replaces the file at path, as BeginReplace does.
func (c *Client) WriteFile(ctx context.Context, path string, data []byte, permissions iofs.FileMode) error {
	transaction, err := c.BeginReplace(ctx, path, permissions)
	if err != nil {
		return err
	}
	defer transaction.Abort()
	if _, err := transaction.Write(data); err != nil {
		return err
	}
	return transaction.Commit()
}

// runCall fails the transaction if its context or its client has ended, which a call that sends no request would not notice.
func (t *Transaction) runCall(operation string, call func() error) error {
	if err := cmp.Or(t.ctx.Err(), context.Cause(t.client.lifetime)); err != nil {
		t.transaction.Fail(err)
	}
	return newPathError(operation, t.path, call())
}

// Write implements [io.Writer]. The first call writes at offset 0, and each later
// one after the previous. WriteAt and Truncate do not move that offset.
func (t *Transaction) Write(data []byte) (int, error) {
	length := int64(len(data))
	return t.WriteAt(data, t.offset.Add(length)-length)
}

// WriteAt implements [io.WriterAt]. It may overwrite earlier writes of the transaction.
func (t *Transaction) WriteAt(data []byte, offset int64) (int, error) {
	if err := t.runCall("write", func() error { return t.transaction.WriteAt(t.ctx, data, offset) }); err != nil {
		return 0, err
	}
	return len(data), nil
}

// Truncate sets the size. It applies to the file and to the earlier writes of the transaction.
func (t *Transaction) Truncate(size int64) error {
	return t.runCall("truncate", func() error { return t.transaction.Truncate(t.ctx, size) })
}

// Commit makes the transaction durable and visible. The transaction has ended
// when Commit returns, whatever the result.
func (t *Transaction) Commit() error {
	return t.runCall("commit", func() error { return t.transaction.Commit(t.ctx) })
}

// Abort discards the transaction. After Commit it does nothing, so it can be deferred.
func (t *Transaction) Abort() {
	t.transaction.Abort()
}
