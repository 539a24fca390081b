package mountedpath

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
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

// requireMaxSize makes Commit fail with ERANGE if the file has more than maxSize bytes before it.
func (t Transaction) requireMaxSize(maxSize int64) error {
	return t.addCondition("check the size of", mount.IoctlRequireMaxSize, binary.NativeEndian.AppendUint64(nil, uint64(maxSize)))
}

// ChangeMetadata adds change to the transaction. Commit fails with EAGAIN unless the file still has change.ExpectedChangeTime.
func (t Transaction) ChangeMetadata(change fs.MetadataChange) error {
	argument, err := json.Marshal(change)
	if err != nil {
		return err
	} else if len(argument) > mount.MetadataArgumentLength {
		return fmt.Errorf("the changed extended attributes take %d bytes, of which a mount accepts %d: use a nereid: path: %w", len(argument), mount.MetadataArgumentLength, unix.E2BIG)
	}
	return t.addCondition("set the metadata of", mount.IoctlChangeMetadata, append(argument, bytes.Repeat([]byte{' '}, mount.MetadataArgumentLength-len(argument))...))
}

func (t Transaction) addCondition(operation string, command uintptr, argument []byte) error {
	switch _, _, errno := unix.Syscall(unix.SYS_IOCTL, t.Fd(), command, uintptr(unsafe.Pointer(&argument[0]))); errno {
	case 0:
		return nil
	case unix.ENOTTY:
		return errors.New("the mount runs an earlier version of this program: mount it again")
	default:
		return &os.PathError{Op: operation, Path: t.Name(), Err: errno}
	}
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
