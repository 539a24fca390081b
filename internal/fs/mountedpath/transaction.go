package mountedpath

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount"
)

// Transaction is an open file of a mount whose writes and truncations take effect atomically at Commit.
type Transaction struct{ *os.File }

// BeginWrite starts a transaction on the existing file at path. The caller must call Abort, also after Commit.
func BeginWrite(path string) (Transaction, error) {
	file, err := openForWriting(path)
	if err != nil {
		return Transaction{}, err
	}
	transaction, err := beginTransaction(file)
	if err != nil {
		_ = file.Close()
	}
	return transaction, err
}

// openForWriting passes O_NONBLOCK, so that the open of a FIFO does not wait for a reader.
func openForWriting(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|unix.O_NONBLOCK, 0)
}

func beginTransaction(file *os.File) (Transaction, error) {
	if err := unix.IoctlSetInt(int(file.Fd()), mount.IoctlBegin, 0); errors.Is(err, unix.ENOTTY) {
		return Transaction{}, fmt.Errorf("%s is not a regular file of a Nereid mount", file.Name())
	} else if err != nil {
		return Transaction{}, &os.PathError{Op: "begin", Path: file.Name(), Err: err}
	}
	return Transaction{file}, nil
}

// Commit makes the transaction durable and visible.
func (t Transaction) Commit() error {
	if err := unix.IoctlSetInt(int(t.Fd()), mount.IoctlCommit, 0); err != nil {
		return &os.PathError{Op: "commit", Path: t.Name(), Err: err}
	}
	return nil
}

// Abort closes the file, which discards the transaction unless it has committed.
func (t Transaction) Abort() { _ = t.Close() }
