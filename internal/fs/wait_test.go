package fs_test

import (
	"context"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/kv/namedsnapshot"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// startCall runs call in a goroutine, and returns the channel of its result.
func startCall(call func() error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- call() }()
	return result
}

func assertBlocked(t *testing.T, result <-chan error) {
	t.Helper()
	time.Sleep(5 * time.Second)
	assert.Empty(t, result)
}

// assertWoken allows a few round trips of virtual time, which is less than any polling interval.
func assertWoken(t *testing.T, result <-chan error) {
	t.Helper()
	select {
	case err := <-result:
		assert.NoError(t, err)
	case <-time.After(20 * time.Millisecond):
		t.Error("the call is still blocked")
	}
}

func TestWaitForPathIsWokenByTheCommit(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		waiter, writer := cluster.openClient(), cluster.openClient()
		writer.makeSymlink("link", "results/output")
		result := startCall(func() error { return fs.WaitForPath(t.Context(), waiter.process.KV, superuser, "link") })
		assertBlocked(t, result)
		inode := writer.makeDirectory("results")
		assertBlocked(t, result)
		cluster.CrashNode(cluster.WaitForLeader(inode))
		assertBlocked(t, result)

		// The path appears although the directory that the waiter reached gets no entry.
		writer.makeDirectory("scratch")
		writer.writeFile("scratch/output", nil)
		writer.renamePath("results", "old")
		writer.renamePath("scratch", "results")
		assertWoken(t, result)
	})
}

func TestWaitForPathFollowsSnapshots(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		client := testcluster.Start(t, testcluster.Config{RunsMaintenance: true}).NewClient()
		fileSystem, err := fs.Open(t.Context(), fs.Config{KV: client})
		require.NoError(t, err)
		defer fileSystem.Close()
		startWait := func(path string) <-chan error {
			return startCall(func() error { return fs.WaitForPath(t.Context(), client, superuser, path) })
		}
		catalog := namedsnapshot.NewCatalog(client)
		index, root, inner := startWait("/.snapshots"), startWait("/.snapshots/second"), startWait("/results/.snapshots/second/.")
		absent := startWait("/.snapshots/first/results")
		assertBlocked(t, index)
		_, err = catalog.Create(t.Context(), "first")
		require.NoError(t, err)
		assertWoken(t, index)
		_, err = fileSystem.MakeDirectory(t.Context(), superuser, fs.RootInode, "results", 0o755)
		require.NoError(t, err)
		assertBlocked(t, root)
		assertBlocked(t, inner)
		_, err = catalog.Create(t.Context(), "second")
		require.NoError(t, err)
		assertWoken(t, root)
		assertWoken(t, inner)
		assertBlocked(t, absent)
	})
}

func TestWaitersSendNoRequests(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.openClient()
		results := make([]<-chan error, 300)
		for index := range results {
			results[index] = startCall(func() error { return fs.WaitForPath(t.Context(), client.process.KV, superuser, "output") })
		}
		assertBlocked(t, results[0])
		requestCount := cluster.countRequests(client)
		time.Sleep(time.Minute)
		assert.Zero(t, requestCount.Load())
		cluster.openClient().writeFile("output", nil)
		for _, result := range results {
			assertWoken(t, result)
		}
	})
}

func TestWaitForPathReportsTimeoutsAndBadPaths(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.openClient()
		client.writeFile("file", nil)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		assertErrno(t, syscall.ENOTDIR, fs.WaitForPath(ctx, client.process.KV, superuser, "file/name"))
		assertErrno(t, syscall.ENOENT, fs.WaitForPath(ctx, client.process.KV, superuser, ""))
		assert.ErrorIs(t, fs.WaitForPath(ctx, client.process.KV, superuser, "absent"), context.DeadlineExceeded)
	})
}

func TestWatchInodeIsWokenByARemoteWrite(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		watcher, file := cluster.openClient(), cluster.openClient().openFile("file")
		attributes := watcher.statPath("file")
		result := startCall(func() error { return watcher.WatchInode(t.Context(), attributes.Inode, attributes.Version) })
		assertBlocked(t, result)
		require.NoError(t, writeAt(t, file, []byte("data"), 0))
		assertWoken(t, result)
	})
}
