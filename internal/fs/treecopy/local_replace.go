package treecopy

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// timeSuffixFormat appends Replacement.MaxModifyTime to a temporary name that can come to hold a displaced file.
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
		return d.renameInDirectory(d.descriptor, oldName, newName, flags)
	}))
}

// renameExclusively gives EEXIST if newName exists.
func (d localDirectory) renameExclusively(target targetName, oldName, newName string) error {
	// A filesystem without the flags of renameat2, such as NFS, gives EINVAL.
	if err := d.renameEntry(target, oldName, newName, unix.RENAME_NOREPLACE); !errors.Is(err, unix.EINVAL) {
		return err
	}
	if err := target.changeParent(func() error { return unix.Linkat(int(d.descriptor), oldName, int(d.descriptor), newName, 0) }); err != nil {
		return os.NewSyscallError("link", err)
	}
	return d.removeTemporaryFile(target, oldName, nil)
}

// replaceEntry lets create complete an entry under a temporary path, and moves it to target if target.replacement allows the move.
func (d localDirectory) replaceEntry(target targetName, create func(temporaryPath string) error) error {
	temporaryName := d.temporaryPrefix + rand.Text()
	err := create(d.getChildPath(temporaryName))
	if err == nil && target.replacement.MaxModifyTime == nil {
		err = d.renameEntry(target, temporaryName, target.name, 0)
	} else if err == nil {
		err = d.replaceOlderEntry(target, temporaryName)
	}
	if err == nil {
		return nil
	}
	return d.removeTemporaryFile(target, temporaryName, err)
}

// removeTemporaryFile returns result, which may be nil, unless the removal fails.
func (d localDirectory) removeTemporaryFile(target targetName, temporaryName string, result error) error {
	if err := target.changeParent(func() error { return unix.Unlink(d.getChildPath(temporaryName)) }); err != nil && !errors.Is(err, unix.ENOENT) {
		if errors.Is(result, unix.EEXIST) { // The caller would take that for a success.
			result = nil
		}
		return errors.Join(result, fmt.Errorf("remove temporary file %q: %w", temporaryName, err))
	}
	return result
}

func (d localDirectory) replaceOlderEntry(target targetName, temporaryName string) error {
	if err := d.renameExclusively(target, temporaryName, target.name); !errors.Is(err, unix.EEXIST) {
		return err
	}
	maxModifyTime := *target.replacement.MaxModifyTime
	markedName := temporaryName + fmt.Sprintf(timeSuffixFormat, maxModifyTime.Unix(), maxModifyTime.Nanosecond())
	err := d.renameEntry(target, temporaryName, markedName, unix.RENAME_NOREPLACE)
	if err == nil {
		temporaryName, err = markedName, d.exchangeOlderEntry(target, markedName)
	}
	if errors.Is(err, unix.EINVAL) {
		if err = d.checkModifyTime(target.name, maxModifyTime); err == nil {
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
	maxModifyTime := *target.replacement.MaxModifyTime
	exchangeEntries := func() error { return d.renameEntry(target, temporaryName, target.name, unix.RENAME_EXCHANGE) }
	err := d.checkRemovable(target.name, maxModifyTime)
	if err == nil {
		err = exchangeEntries()
	}
	if errors.Is(err, unix.ENOENT) {
		return d.renameExclusively(target, temporaryName, target.name)
	} else if err != nil {
		return err
	}
	if err = d.checkRemovable(temporaryName, maxModifyTime); err == nil {
		return nil
	}
	// The copy has had the name meanwhile, and so can have been changed or replaced too.
	if exchangeEntries() != nil || d.checkRemovable(temporaryName, maxModifyTime) != nil {
		return displacedFileError{temporaryName}
	}
	return err
}

// checkRemovable fails if the removal of name would lose a change after maxModifyTime, whether past or future.
func (d localDirectory) checkRemovable(name string, maxModifyTime time.Time) error {
	opened, err := openDescriptor(d.getChildPath(name), unix.O_NOFOLLOW)
	if err != nil {
		return err
	}
	defer opened.close()
	writerErr := opened.checkNoWriter() // In the reverse order, a writer could write and close between the two checks.
	return cmp.Or(opened.checkModifyTime("", maxModifyTime), writerErr)
}

// checkModifyTime gives EEXIST if name was modified after maxModifyTime.
func (d descriptor) checkModifyTime(name string, maxModifyTime time.Time) error {
	existing, err := d.findEntry(context.Background(), name)
	switch {
	case err != nil:
		return err
	case existing.IsDirectory():
		return fmt.Errorf("the destination exists: %w", unix.EISDIR)
	case existing.ModifyTime.After(maxModifyTime):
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

func (d localDirectory) removeTemporaryFiles(entries, sourceEntries map[string]*entry) (displacedErr error) {
	for name, existing := range entries {
		switch {
		case !strings.HasPrefix(name, d.temporaryPrefix) || sourceEntries[name] != nil:
		case d.isDisplacedFile(name):
			displacedErr = errors.Join(displacedErr, displacedFileError{name})
		case !existing.IsDirectory():
			if err := d.removeTemporaryFile(targetName{}, name, nil); err != nil {
				return err
			}
		}
	}
	return displacedErr
}

func (d localDirectory) isDisplacedFile(temporaryName string) bool {
	var seconds, nanoseconds int64
	_, suffix, _ := strings.Cut(temporaryName, "@")
	_, err := fmt.Sscanf("@"+suffix, timeSuffixFormat, &seconds, &nanoseconds)
	return err == nil && d.checkRemovable(temporaryName, time.Unix(seconds, nanoseconds)) != nil
}
