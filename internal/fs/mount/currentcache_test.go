package mount_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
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
	assert.NoError(t, unix.Close(openDescriptor(t, file.path, unix.O_RDONLY)))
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
