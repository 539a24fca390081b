package mount_test

import (
	"log/slog"
	"os"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/fs/mount/kernelprobe"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func TestCallerOutsidePIDNamespaceIsRefused(t *testing.T) {
	runOutsidePIDNamespaceWith(t, mount.Start, func(mountPoint string) {
		require.ErrorIs(t, os.WriteFile(mountPoint+"/file", nil, 0o644), unix.EACCES)
		require.ErrorIs(t, os.Mkdir(mountPoint+"/directory", 0o755), unix.EACCES)
		require.ErrorIs(t, getError(os.ReadDir(mountPoint)), unix.EACCES)
		// Container runtimes and df examine the mount point.
		require.NoError(t, getError(os.Stat(mountPoint)))
		require.NoError(t, unix.Statfs(mountPoint, new(unix.Statfs_t)))
	})
}

// The filter leaves lookups and opens visible, as for a descriptor that has been passed out of the namespace.
func TestChangeOfHiddenCallerIsRefusedWithoutEffect(t *testing.T) {
	requireFUSE(t)
	cluster, mounts := testcluster.Start(t, testcluster.Config{NodeCount: 3}), mountPair{createMountPoint(t), createMountPoint(t)}
	hideCallers := func(handler fuse.RawFileSystem) fuse.RawFileSystem { return &sidecarFilter{RawFileSystem: handler} }
	startMountWith(t, mount.NewAdaptedStart(nil, hideCallers), openFileSystem(t, cluster), mounts[0])
	startMount(t, openFileSystem(t, cluster), mounts[1])
	localPath, remotePath := mounts.getPaths("file")
	writeFile(t, remotePath, []byte("old"))
	require.NoError(t, unix.Chmod(remotePath, 0o2666))
	descriptor, formerStatus := openFile(t, localPath, unix.O_RDWR), getStatus(t, remotePath)
	for name, err := range map[string]error{
		"write":      getError(unix.Write(descriptor, []byte("new"))),
		"RWF_APPEND": getError(unix.Pwritev2(descriptor, [][]byte{[]byte("new")}, 0, unix.RWF_APPEND)),
		"read":       getError(unix.Read(descriptor, make([]byte, 1))),
		"ftruncate":  unix.Ftruncate(descriptor, 0),
		"fsetxattr":  unix.Fsetxattr(descriptor, "user.name", nil, 0),
		"F_SETLKW":   unix.FcntlFlock(uintptr(descriptor), unix.F_SETLKW, &unix.Flock_t{Type: unix.F_WRLCK}),
		"unlink":     unix.Unlink(localPath),
	} {
		require.ErrorIs(t, err, unix.EACCES, name)
	}
	require.Equal(t, formerStatus, getStatus(t, remotePath))
	requireContent(t, remotePath, []byte("old"))
}

func TestLogNamesTheCallerOfASplitCallAndOmitsSendfile(t *testing.T) {
	log, err := os.Create(t.TempDir() + "/log")
	require.NoError(t, err)
	t.Cleanup(func() { _ = log.Close() })
	path, _ := startAdaptedPair(t, func(kernel *kernelprobe.Behavior, config *mount.Config) {
		mount.LimitRequests(kernel, config)
		config.Logger = slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{Level: slog.LevelWarn}))
	}, nil).getPaths("file")
	readLog := func() string {
		content, err := os.ReadFile(log.Name())
		require.NoError(t, err)
		return string(content)
	}
	data, source, destination := generateBytes(2*mebibyte), openFile(t, t.TempDir()+"/source", unix.O_RDWR|unix.O_CREAT), openFile(t, path, unix.O_WRONLY|unix.O_CREAT)
	writeAt(t, source, data, 0)
	require.Positive(t, getLength(t)(unix.Sendfile(destination, source, new(int64), len(data))))
	require.NotContains(t, readLog(), "atomic")
	require.Equal(t, len(data), runAIO(t, asyncRequest{descriptor: destination, data: data, isWrite: true}))
	require.Regexp(t, `atomic by itself.* command=\w.* path=`+path, readLog())
}
