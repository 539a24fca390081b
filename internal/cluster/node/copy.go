package node

import (
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/kv/replication"
	"github.com/nereidfs/nereid/internal/storage/vfs"
)

// copyWarningInterval is the period of the warning that a copied directory is unconfirmed.
const copyWarningInterval = 10 * time.Second

// readFingerprint returns the inode number and birth time of directory, which a
// rename or a reboot keeps and a file copy does not. It is empty on an in-memory disk.
//
// Peers detect an old disk only if one that saw the lost writes is reachable. A
// node that knows that it runs on a copy therefore waits for all of them.
func readFingerprint(fileSystem vfs.FS, directory string) (fingerprint string, err error) {
	file, err := fileSystem.OpenDir(directory)
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if file.Fd() == vfs.InvalidFd {
		return "", nil
	}
	var status unix.Statx_t
	if err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &status); err != nil {
		return "", fmt.Errorf("statx %s: %w", directory, err)
	}
	return fmt.Sprintf("%d:%d.%09d", status.Ino, status.Btime.Sec, status.Btime.Nsec), nil
}

// acceptCopy stores the new fingerprint once the peers have confirmed that the copy has every write.
func (i *instance) acceptCopy(host *replication.Host) {
	ticker := time.NewTicker(copyWarningInterval)
	defer ticker.Stop()
	for {
		select {
		case <-i.lifetime.Done():
			return
		case <-ticker.C:
			i.config.Logger.Warn("the data directory is a copy, so its replicas stay stopped until every peer has confirmed that it is current: "+
				"start the other nodes, or trust the copy explicitly if one of them is lost", "directory", i.config.DataDirectory)
		case <-host.DiskConfirmed():
			i.installMutex.Lock()
			defer i.installMutex.Unlock()
			i.identity.DirectoryFingerprint = i.fingerprint
			if err := saveIdentity(i.engine, i.identity); err != nil {
				i.fail(err)
			}
			return
		}
	}
}
