package treecopy

// A copy removes the temporary files of a killed one. A running copy locks each file that takes long to
// write. It copies any other file again if that has been removed, which spares most files the cost of a lock.

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
)

const minLockedFileSize = 1 << 20

// lockTemporaryFile ignores errors, because the lock only saves work. The lock ends with unlock and the close of output.
func lockTemporaryFile(ctx context.Context, output descriptor) (unlock func()) {
	// A mount fails the writes of a descriptor that has lost its lock in an outage, whereas SMB fails those of every other descriptor.
	if origin, _ := (localInode{output}).getOrigin(ctx); origin.Inode == 0 {
		_ = unix.Flock(int(output), unix.LOCK_EX|unix.LOCK_NB)
		return func() {}
	}
	holder, err := output.reopenFile("")
	if err != nil {
		return func() {}
	}
	_ = unix.Flock(int(holder.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	return func() {
		_ = unix.Flock(int(holder.Fd()), unix.LOCK_UN) // A mount may learn of the close only after the rename.
		_ = holder.Close()
	}
}

func (d localDirectory) removeTemporaryFiles(entries, sourceEntries map[string]*entry) (displacedErr error) {
	for name, existing := range entries {
		switch userID := uint32(os.Geteuid()); {
		case !strings.HasPrefix(name, d.temporaryPrefix) || sourceEntries[name] != nil:
		case d.isDisplacedFile(name):
			displacedErr = errors.Join(displacedErr, displacedFileError{name})
		case !existing.IsDirectory() && !d.isLocked(existing):
			// A sticky directory protects the files of another user's copy.
			if err := d.removeTemporaryFile(targetName{}, name, nil); err != nil && (!errors.Is(err, unix.EPERM) || existing.UserID == userID) {
				return err
			}
		}
	}
	return displacedErr
}

// isLocked also takes the unreadable file of another user for locked.
func (d localDirectory) isLocked(child *entry) bool {
	if !child.IsRegular() {
		return false
	}
	opened, err := d.openFile(context.Background(), child)
	if err != nil {
		return errors.Is(err, unix.EACCES) && child.UserID != uint32(os.Geteuid())
	}
	defer opened.Close(context.Background())
	return errors.Is(unix.Flock(int(opened.(localFile).file.Fd()), unix.LOCK_SH|unix.LOCK_NB), unix.EWOULDBLOCK)
}

func (d localDirectory) isDisplacedFile(temporaryName string) bool {
	var seconds, nanoseconds int64
	_, suffix, _ := strings.Cut(temporaryName, "@")
	if _, err := fmt.Sscanf("@"+suffix, timeSuffixFormat, &seconds, &nanoseconds); err != nil {
		return false
	}
	err := d.checkRemovable(temporaryName, fs.Replacement{MaxModifyTime: new(time.Unix(seconds, nanoseconds))})
	return err != nil && !errors.Is(err, unix.ENOENT)
}
