package mount_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
)

func TestRemoteExtensionDuringSpliceNeedsNoTimeout(t *testing.T) {
	const oldSize, newSize = 1000, 2000
	file := startRemoteFile(t)
	file.write(t, make([]byte, oldSize), 0)
	descriptor, source := openFile(t, file.path, unix.O_RDWR), openFile(t, t.TempDir()+"/source", unix.O_RDWR|unix.O_CREAT)
	writeAt(t, source, []byte("data"), 0)
	commit, raise, result := newEvent(), newEvent(), make(chan error, 1)
	file.runAfterNextCommit(t, func() {
		commit.signal()
		raise.wait(t, "raise of the size")
	})
	go func() { result <- getError(unix.Sendfile(descriptor, source, new(int64), len("data"))) }()
	commit.wait(t, "commit of the splice")

	_, err := openFileSystem(t, file.cluster).SetAttributes(new(fs.PendingChange).Defer(t.Context()), fs.Credentials{}, file.writer.GetInode(), fs.AttributeChanges{Size: new(int64(newSize))})
	require.NoError(t, err)
	waitUntil(t, "the cached size is raised", func() bool {
		var cached unix.Statx_t
		return unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &cached) == nil && cached.Size == newSize
	})
	assert.Zero(t, file.mount.CountUnlockedRaises())
	raise.signal()
	require.NoError(t, <-result)
}
