package mount_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/verify/knownbug"
)

// Without mapping inodes, as before Linux 6.12, the kernel drops the pages at each reply with a new modification time.
func TestLookupDoesNotWaitForPageReadWithoutMappingInodes(t *testing.T) {
	file, mountPoint := startRemoteFile(t), t.TempDir()
	file.mountClient, file.path = file.cluster.StartClient(), mountPoint+"/file"
	startMountWith(t, mount.NewAdaptedStart(disableMappingInodes, nil), openFileSystemOn(t, file.mountClient), mountPoint)
	file.write(t, generateBytes(mebibyte), 0)
	readBytes := startMappedReader(t, file.path, len("new"))
	var calls sync.WaitGroup
	defer calls.Wait()
	fetch, allowFetches := file.blockFetches()
	defer allowFetches()
	calls.Go(func() { readBytes() })
	fetch.wait(t, "fetch of the page")
	file.write(t, []byte("new"), 0)
	results := make(chan error, 1)
	calls.Go(func() { results <- unix.Stat(file.path, new(unix.Stat_t)) })
	knownbug.ExpectFailure(t, "T28", func() error {
		select {
		case err := <-results:
			return err
		case <-time.After(3 * time.Second):
			return errors.New("stat has not returned")
		}
	})
}
