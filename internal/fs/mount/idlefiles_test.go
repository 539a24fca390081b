package mount_test

import (
	"errors"
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func TestIdleFileBeyondTheLimitShowsRemoteAppends(t *testing.T) {
	requireFUSE(t)
	cluster, mounts := testcluster.Start(t, testcluster.Config{NodeCount: 3}), mountPair{createMountPoint(t), createMountPoint(t)}
	client := cluster.StartClient()
	client.KV.SetMaxSubscriptionCount(1)
	started := startMount(t, openFileSystemOn(t, client), mounts[0])
	startMount(t, openFileSystem(t, cluster), mounts[1])
	readers := []func(source, target int) (int, error){
		func(source, target int) (int, error) { return unix.Sendfile(target, source, new(int64(3)), 100) },
		func(source, target int) (int, error) {
			runtime.LockOSThread() // The mount recognizes the repetition by its thread.
			defer runtime.UnlockOSThread()
			length, err := unix.CopyFileRange(source, new(int64(3)), target, nil, 100, 0)
			// The kernel has used the outdated size before the gate (T223), which gives EPERM before Linux 6.14.
			if errors.Is(err, unix.EIO) || errors.Is(err, unix.EPERM) {
				return unix.CopyFileRange(source, new(int64(3)), target, nil, 100, 0)
			}
			return length, err
		},
		func(source, target int) (int, error) { return unix.Write(target, readAt(t, source, 100, 3)) },
	}
	var sources []int
	for index := range readers {
		path, remotePath := mounts.getPaths(fmt.Sprint(index))
		writeFile(t, remotePath, []byte("old"))
		sources = append(sources, openFile(t, path, unix.O_RDONLY))
	}
	waitUntil(t, "the subscriptions have lapsed", func() bool { return started.CountLapsedFiles() == len(sources) })
	for index, read := range readers {
		_, remotePath := mounts.getPaths(fmt.Sprint(index))
		writeAt(t, openFile(t, remotePath, unix.O_WRONLY), []byte("new"), 3)
		target := openDescriptor(t, mounts[0]+"/copy", unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC)
		_, err := read(sources[index], target)
		require.NoError(t, err, "reader %d", index)
		require.NoError(t, unix.Close(target))
		requireContent(t, mounts[1]+"/copy", []byte("new"))
	}
}
