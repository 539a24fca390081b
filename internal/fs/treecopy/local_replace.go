package treecopy

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
)

// timeSuffixFormat appends the modification time of the copy to a temporary name that can come to hold a displaced file.
// The copy that follows a killed one can thus tell whether it may remove that file.
const timeSuffixFormat = "@%d.%d"

var (
	errOpenForWriting = errors.New("the destination is open for writing, and its replacement would lose the later writes")
	// errUnverifiable is wrapped together with its cause.
	errUnverifiable = errors.New("the replacement of the older destination could lose a concurrent change, so remove it or copy it without --update")
)

// displacedFileError reports a destination file that must stay under a temporary name.
type displacedFileError struct{ temporaryName string }

func (e displacedFileError) Error() string {
	return fmt.Sprintf("a destination file changed during its replacement, and is kept in its directory as %q: rename or remove it", e.temporaryName)
}

func (d descriptor) renameChild(oldName, newName string, flags uint) error {
	return unix.Renameat2(int(d), oldName, int(d), newName, flags)
}

func (d localDirectory) renameEntry(target targetName, oldName, newName string, flags uint) error {
	return os.NewSyscallError("rename", target.changeParent(func() error {
		return d.changeEntry(func() error { return d.renameInDirectory(d.descriptor, oldName, newName, flags) })
	}))
}

// renameExclusively gives EEXIST if newName exists.
func (d localDirectory) renameExclusively(target targetName, oldName, newName string) error {
	// A filesystem without the flags of renameat2, such as NFS, gives EINVAL.
	if err := d.renameEntry(target, oldName, newName, unix.RENAME_NOREPLACE); !errors.Is(err, unix.EINVAL) {
		return err
	}
	err := target.changeParent(func() error { return unix.Linkat(int(d.descriptor), oldName, int(d.descriptor), newName, 0) })
	if err == nil {
		return d.removeTemporaryFile(target, oldName, nil)
	} else if errors.Is(err, unix.EEXIST) || target.replacement.MaxModifyTime != nil {
		return os.NewSyscallError("link", err)
	}
	// The filesystem has no hard links either, as exFAT. Without a condition on the time, only the names of this copy must exclude each other.
	d.renameMutex.Lock()
	defer d.renameMutex.Unlock()
	if _, err := d.findEntry(context.Background(), newName); !errors.Is(err, unix.ENOENT) {
		return cmp.Or(err, error(unix.EEXIST))
	}
	return d.renameEntry(target, oldName, newName, 0)
}

// replaceEntry lets create complete an entry under a temporary path, and moves it to target if target.replacement allows the move.
func (d localDirectory) replaceEntry(target targetName, create func(temporaryPath string) error) error {
	temporaryName := d.temporaryPrefix + rand.Text()
	err := create(d.getChildPath(temporaryName))
	if err != nil {
		return d.removeTemporaryFile(target, temporaryName, err)
	}
	switch {
	case target.replacement.IsForbidden:
		err = d.renameExclusively(target, temporaryName, target.name)
	case target.replacement.MaxModifyTime == nil:
		err = d.renameEntry(target, temporaryName, target.name, 0)
	default:
		err = d.replaceOlderEntry(target, temporaryName)
	}
	if err == nil {
		return nil
	} else if errors.Is(err, unix.ENOENT) { // Another copy has removed the temporary file.
		err = errDestinationChanged
	}
	return d.removeTemporaryFile(target, temporaryName, err)
}

// removeTemporaryFile returns result, which may be nil, unless the removal fails.
func (d localDirectory) removeTemporaryFile(target targetName, temporaryName string, result error) error {
	unlink := func() error { return unix.Unlink(d.getChildPath(temporaryName)) }
	if err := target.changeParent(func() error { return d.changeEntry(unlink) }); err != nil && !errors.Is(err, unix.ENOENT) {
		if isMountOutage(result) {
			return result
		} else if errors.Is(result, unix.EEXIST) { // The caller would only try again.
			result = nil
		}
		return errors.Join(result, fmt.Errorf("remove temporary file %q: %w", temporaryName, err))
	}
	return result
}

// getCopyTime returns the modification time of the source, from the condition that the destination is strictly older.
func (t targetName) getCopyTime() time.Time { return t.replacement.MaxModifyTime.Add(time.Nanosecond) }

func (d localDirectory) replaceOlderEntry(target targetName, temporaryName string) error {
	if err := d.renameExclusively(target, temporaryName, target.name); !errors.Is(err, unix.EEXIST) {
		return err
	}
	markedName := temporaryName + fmt.Sprintf(timeSuffixFormat, target.getCopyTime().Unix(), target.getCopyTime().Nanosecond())
	err := d.renameEntry(target, temporaryName, markedName, unix.RENAME_NOREPLACE)
	if err == nil {
		temporaryName, err = markedName, d.exchangeOlderEntry(target, markedName)
	}
	if errors.Is(err, unix.EINVAL) {
		if err = d.checkReplacement(target.name, target.replacement); err == nil {
			err = fmt.Errorf("the filesystem lacks RENAME_EXCHANGE: %w", errUnverifiable)
		}
	}
	if errors.As(err, &displacedFileError{}) {
		return err
	}
	return d.removeTemporaryFile(target, temporaryName, err)
}

// exchangeOlderEntry leaves a dispensable file under temporaryName, unless it returns a displacedFileError.
//
// No system call compares and replaces. The deciding check therefore follows the exchange, when the
// displaced file can no longer be opened by its name. The first check only makes a reversal rare.
func (d localDirectory) exchangeOlderEntry(target targetName, temporaryName string) error {
	exchangeEntries := func() error { return d.renameEntry(target, temporaryName, target.name, unix.RENAME_EXCHANGE) }
	err := d.checkRemovable(target.name, target.replacement)
	if err == nil {
		err = exchangeEntries()
	}
	if errors.Is(err, unix.ENOENT) {
		return d.renameExclusively(target, temporaryName, target.name)
	} else if err != nil {
		return err
	}
	if err = d.checkRemovable(temporaryName, target.replacement); err == nil || errors.Is(err, unix.ENOENT) { // Another copy removes it too.
		return nil
	}
	// The copy has had the name meanwhile, and so can have been changed or replaced too.
	if exchangeEntries() != nil || d.checkRemovable(temporaryName, fs.Replacement{MaxModifyTime: new(target.getCopyTime())}) != nil {
		return displacedFileError{temporaryName}
	}
	return err
}

// checkRemovable fails if the removal of name would lose a change after replacement.MaxModifyTime, whether past or future.
func (d localDirectory) checkRemovable(name string, replacement fs.Replacement) error {
	opened, err := openDescriptor(d.getChildPath(name), unix.O_NOFOLLOW)
	if err != nil {
		return err
	}
	defer opened.close()
	writerErr := opened.checkNoWriter() // In the reverse order, a writer could write and close between the two checks.
	return cmp.Or(opened.checkReplacement("", replacement), writerErr)
}

// checkReplacement gives EEXIST unless replacement, which has a MaxModifyTime, allows the removal of name.
func (d descriptor) checkReplacement(name string, replacement fs.Replacement) error {
	existing, err := d.findEntry(context.Background(), name)
	switch {
	case err != nil:
		return err
	case existing.IsDirectory():
		return fmt.Errorf("the destination exists: %w", unix.EISDIR)
	case existing.ModifyTime.After(*replacement.MaxModifyTime), replacement.KeepsRegularFile && existing.IsRegular():
		return unix.EEXIST
	default:
		return nil
	}
}

// checkNoWriter fails for a regular file unless the kernel grants a read lease, which it refuses while
// the file is open or mapped for writing. Only root, and the owner if it may read the file, can ask.
func (d descriptor) checkNoWriter() error {
	if existing, err := d.findEntry(context.Background(), ""); err != nil || !existing.IsRegular() {
		return err
	}
	opened, err := d.reopenFile("")
	if err == nil {
		defer opened.Close()
		_, err = unix.FcntlInt(opened.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	}
	switch {
	case err == nil:
		return nil
	case errors.Is(err, unix.EAGAIN):
		return errOpenForWriting
	default:
		return fmt.Errorf("look for writers with F_SETLEASE: %w: %w", err, errUnverifiable)
	}
}
