package fs_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
)

const mebibyte = 1 << 20

func (c *testClient) beginWrite(path string, offset int64, length int) *fs.Transaction {
	transaction, err := c.BeginWrite(c.t.Context(), superuser, path, 0o666, false)
	require.NoError(c.t, err)
	c.t.Cleanup(transaction.Abort)
	require.NoError(c.t, transaction.WriteAt(c.t.Context(), make([]byte, length), offset))
	return transaction
}

func TestSimultaneousCommitsAndRenamesStayWithinAQuota(t *testing.T) {
	for _, renames := range []bool{false, true} {
		t.Run(fmt.Sprint("renames ", renames), func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testCluster) {
				clients := cluster.openClients(6)
				project := clients[0].makeDirectory("/project")
				cluster.setQuota("/project", 5*mebibyte, 0)
				var calls []func() error
				for index, client := range clients {
					name := fmt.Sprint("/file", index)
					if renames {
						client.writeFile(name, make([]byte, 2*mebibyte))
						calls = append(calls, func() error { return client.tryRename(name, "/project"+name, 0) })
					} else {
						transaction := client.beginWrite("/project"+name, 0, 2*mebibyte)
						calls = append(calls, func() error { return transaction.Commit(t.Context()) })
					}
				}
				var successCount atomic.Int64
				runConcurrently(len(calls), func(index int) {
					if err := calls[index](); err == nil {
						successCount.Add(1)
					} else {
						assertErrno(t, syscall.EDQUOT, err)
					}
				})
				assert.EqualValues(t, 2, successCount.Load())
				require.NoError(t, clients[0].beginWrite("/project/last", 0, mebibyte).Commit(t.Context()), "the reservations must not count twice")
				require.EqualValues(t, 5*mebibyte, cluster.readProjectUsage(project).ByteCount)
			})
		})
	}
}

func TestCommitCountsOnlyTheGrowthOfItsFile(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		ctx, client := t.Context(), cluster.openClient()
		project := client.makeDirectory("/project")
		cluster.setQuota("/project", 7*mebibyte, 0)
		client.writeFile("/project/dense", make([]byte, 3*mebibyte))
		require.NoError(t, writeAt(t, client.openFile("/project/sparse"), make([]byte, 3*mebibyte), 4*mebibyte))
		time.Sleep(enforcementTimeout)
		for _, step := range []struct {
			path string
			// offset and length are in MiB. The file is first truncated to 0 if isReplaced is set.
			offset, length int
			isReplaced     bool
			expectedErrno  syscall.Errno
		}{
			{"/project/dense", 3, 2, false, syscall.EDQUOT},
			{"/project/sparse", 2, 3, false, syscall.EDQUOT},
			{"/project/dense", 0, 3, false, 0},
			{"/project/dense", 8, 3, true, 0},
			{"/project/sparse", 3, 4, false, 0},
		} {
			transaction := client.beginWrite(step.path, 0, 0)
			if step.isReplaced {
				require.NoError(t, transaction.Truncate(ctx, 0))
			}
			require.NoError(t, transaction.WriteAt(ctx, make([]byte, step.length*mebibyte), int64(step.offset*mebibyte)))
			require.Equal(t, step.expectedErrno, fs.GetErrno(transaction.Commit(ctx)), "%+v", step)
		}
		require.EqualValues(t, 7*mebibyte, cluster.readProjectUsage(project).ByteCount)
	})
}

func TestCommitAtTheLimitRefusesOnlyGrowth(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		ctx, client := t.Context(), cluster.openClient()
		client.makeDirectory("/project")
		client.writeFile("/project/file", make([]byte, 1000))
		appending := client.beginWrite("/project/file", 1000, 1)
		cluster.setQuota("/project", 100, 0)
		time.Sleep(enforcementTimeout)
		assertErrno(t, syscall.EDQUOT, appending.Commit(ctx))

		truncating, extending, shrinking := client.beginWrite("/project/file", 0, 0), client.beginWrite("/project/file", 0, 0), client.beginWrite("/project/file", 0, 500)
		require.NoError(t, truncating.Truncate(ctx, 1001))
		assertErrno(t, syscall.EDQUOT, truncating.Commit(ctx))
		require.NoError(t, extending.Extend(1001))
		assertErrno(t, syscall.EDQUOT, extending.Commit(ctx))
		require.NoError(t, shrinking.Truncate(ctx, 700))
		require.NoError(t, shrinking.Commit(ctx))
		require.EqualValues(t, 700, client.statPath("/project/file").Size)
	})
}

func TestClientThatMissedItsHeartbeatsObeysTheCurrentQuota(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		unaware := cluster.openClient()
		unaware.makeDirectory("/project")
		unaware.writeFile("/project/file", nil)
		large := unaware.beginWrite("/project/file", 0, 2*mebibyte)
		unaware.StopHeartbeats()
		cluster.setQuota("/project", 1000, 0)
		time.Sleep(time.Second)
		assertErrno(t, syscall.EDQUOT, large.Commit(t.Context()))

		paused := cluster.openClient()
		file := paused.openFile("/project/file")
		paused.StopHeartbeats()
		cluster.openClient().writeFile("/project/other", make([]byte, 1000))
		time.Sleep(enforcementTimeout)
		assertErrno(t, syscall.EDQUOT, writeAt(t, file, []byte("a"), 0))
	})
}

func TestReservationsOfBytesThatHaveLeftRefuseNoCall(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		spooler, client := cluster.openClient(), cluster.openClient()
		client.makeDirectory("/project")
		cluster.setQuota("/project", 8*mebibyte, 0)
		client.writeFile("/small", make([]byte, mebibyte))
		client.writeFile("/large", make([]byte, 7*mebibyte))
		var isFinished atomic.Bool
		var spooling sync.WaitGroup
		spooling.Go(func() {
			for !isFinished.Load() {
				if spooler.tryRename("/small", "/project/small", 0) == nil {
					assert.NoError(t, spooler.tryRename("/project/small", "/small", 0))
				}
				time.Sleep(150 * time.Millisecond)
			}
		})
		time.Sleep(enforcementTimeout)
		startTime := time.Now()
		assert.NoError(t, client.tryRename("/large", "/project/large", 0))
		assert.Less(t, time.Since(startTime), 9*time.Second, "virtual time")
		isFinished.Store(true)
		spooling.Wait()
	})
}

func TestRenameIntoAProjectNeedsOnlyTheBytesBeyondTheReplacedFile(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.openClient()
		client.makeDirectory("/project")
		cluster.setQuota("/project", 4*mebibyte, 0)
		client.writeFile("/project/data", make([]byte, 3*mebibyte))
		client.writeFile("/small", make([]byte, 2*mebibyte))
		client.writeFile("/large", make([]byte, 5*mebibyte))
		time.Sleep(enforcementTimeout)
		assertErrno(t, syscall.EDQUOT, client.tryRename("/large", "/project/data", 0))
		require.NoError(t, client.tryRename("/small", "/project/data", fs.RenameExchange))
		time.Sleep(enforcementTimeout)
		require.NoError(t, client.tryRename("/small", "/project/data", 0))
	})
}
