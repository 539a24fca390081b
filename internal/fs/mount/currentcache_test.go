package mount_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/verify/knownbug"
)

// The refresh for another client's change waits for a page read, as it does on a slow link.
func TestOpenDoesNotWaitForBlockedRefresh(t *testing.T) {
	file := startRemoteFile(t)
	file.write(t, generateBytes(mebibyte), 0)
	readBytes := startMappedReader(t, file.path, len("new"))
	var reader sync.WaitGroup
	defer reader.Wait()
	fetch, allowFetches := file.blockFetches()
	defer allowFetches()
	reader.Go(func() { readBytes() })
	fetch.wait(t, "fetch of the page")
	file.write(t, []byte("new"), 0) // An expiry acknowledges this, and the refresh stays blocked.
	if hasWritableMappings() {
		assert.NoError(t, unix.Close(openDescriptor(t, file.path, unix.O_RDONLY)))
		return
	}
	// Without a mapping inode, the kernel drops the pages itself when a reply has a new modification time.
	knownbug.ExpectFailure(t, "T28", func() error {
		const openTimeout = 5 * time.Second
		opened := make(chan struct{})
		reader.Go(func() {
			defer close(opened)
			descriptor, err := unix.Open(file.path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
			assert.NoError(t, errors.Join(err, unix.Close(descriptor)))
		})
		select {
		case <-opened:
			return nil
		case <-time.After(openTimeout):
			return fmt.Errorf("open has waited %v for the blocked page read", openTimeout)
		}
	})
}

// After a pause of the process, the renewal can precede the timer that calls Expire.
func TestRenewalAfterLapseDoesNotCoverOldPages(t *testing.T) {
	file := startRemoteFile(t)
	fileSystem := file.mount.GetFileSystem()
	opened, _, err := fileSystem.OpenPath(t.Context(), fs.Credentials{}, "/file", unix.O_RDONLY, 0)
	require.NoError(t, err)
	set := fileSystem.AddCache(opened.GetInode(), &callbackCache{func(fs.ContentVersion) {}})
	_, period, err := set.ConfirmPeriod(t.Context(), fs.ContentVersion{}, true)
	require.NoError(t, err)
	file.cluster.Network.Isolate(file.mountClient.Name)
	waitUntil(t, "the subscription expires", set.HasExpired)
	file.cluster.Heal()
	waitUntil(t, "the subscription is renewed", func() bool { return !set.HasExpired() })
	require.False(t, period.IsCurrent())
}
