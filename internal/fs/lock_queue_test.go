package fs_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
)

func TestRequestsGrowLinearlyWithLockWaiters(t *testing.T) {
	for _, size := range []struct{ clientCount, waiterCount int }{{1, 20}, {1, 200}, {6, 6}, {60, 60}, {10, 200}} {
		t.Run(fmt.Sprintf("%d waiters on %d clients", size.waiterCount, size.clientCount), func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testCluster) {
				clients, files := cluster.openClients(size.clientCount), make([]*fs.File, size.waiterCount)
				isClient := map[string]bool{}
				for index := range files {
					client := clients[index%len(clients)]
					files[index], isClient[client.process.Name] = client.openFile("file"), true
				}
				var requestCount atomic.Int64
				cluster.Network.SetMessageFaults(memnet.MessageFaults{Matches: func(source, _ string, method rpc.Method) bool {
					if isClient[source] && method != kvclient.MethodLocate && method != kvclient.MethodPollRecalls {
						requestCount.Add(1)
					}
					return false
				}})
				startTime := time.Now()
				runConcurrently(len(files), func(index int) {
					assert.NoError(t, files[index].SetLock(t.Context(), exclusiveFlock(uint64(index)), true))
					time.Sleep(5 * time.Millisecond)
					assert.NoError(t, files[index].SetLock(t.Context(), fs.Lock{IsFlock: true, Owner: uint64(index)}, false))
				})
				requestsPerWaiter := int(requestCount.Load()) / len(files)
				t.Logf("%d requests per waiter, %v in all", requestsPerWaiter, time.Since(startTime))
				assert.LessOrEqual(t, requestsPerWaiter, 30)
			})
		})
	}
}

func (c *testCluster) countLockWaiters(inode uint64) int {
	return len(slices.DeleteFunc(c.listKeys(inode), func(key string) bool { return !strings.HasPrefix(key, "wq") }))
}

// startLockWaiter returns once file waits for lock in the queue of the store.
func (c *testCluster) startLockWaiter(ctx context.Context, file *fs.File, lock fs.Lock) <-chan error {
	result, waiterCount := make(chan error, 1), c.countLockWaiters(file.GetInode())
	go func() { result <- file.SetLock(ctx, lock, true) }()
	c.WaitUntil("the waiter is queued", func() bool { return c.countLockWaiters(file.GetInode()) > waiterCount })
	return result
}

func TestFailedLockWaitersDelayOthersBriefly(t *testing.T) {
	for name, testCase := range map[string]struct {
		failedCount int
		crashes     bool
		maxDelay    time.Duration
	}{
		"5 interrupted": {5, false, 200 * time.Millisecond},
		"2 crashed":     {2, true, 1200 * time.Millisecond},
		"5 crashed":     {5, true, 11 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testCluster) {
				holder := cluster.openClient().openFile("file")
				require.NoError(t, holder.SetLock(t.Context(), exclusiveFlock(1), false))
				ctx, interrupt := context.WithCancel(t.Context())
				defer interrupt()
				clients := cluster.openClients(testCase.failedCount)
				var results []<-chan error
				for _, client := range clients {
					results = append(results, cluster.startLockWaiter(ctx, client.openFile("file"), exclusiveFlock(1)))
				}
				lastResult := cluster.startLockWaiter(t.Context(), cluster.openClient().openFile("file"), exclusiveFlock(1))
				if testCase.crashes {
					for _, client := range clients {
						cluster.Network.Isolate(client.process.Name)
					}
				}
				interrupt()
				startTime := time.Now()
				for _, result := range results {
					assertErrno(t, syscall.EINTR, <-result)
				}
				require.NoError(t, holder.Close(t.Context()))
				require.NoError(t, <-lastResult)
				assert.Less(t, time.Since(startTime), testCase.maxDelay)
				cluster.WaitUntil("no key of a waiter remains", func() bool {
					return !slices.ContainsFunc(cluster.listKeys(holder.GetInode()), func(key string) bool { return key[0] == 'w' })
				})
			})
		})
	}
}

func TestLockOwnerDoesNotQueueBehindWaitersThatItBlocks(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		file := cluster.openClient().openFile("file")
		makeLock := func(lockType fs.LockType, owner uint64) fs.Lock { return makeRecordLock(lockType, owner, 0, 9) }
		require.NoError(t, file.SetLock(ctx, makeLock(fs.LockRead, 1), false))
		first := cluster.startLockWaiter(ctx, file, makeLock(fs.LockWrite, 2))

		// One thread of owner 3 waits before that owner has a read lock, and another after.
		upgrades := make(chan error, 2)
		for range 2 {
			go func() { upgrades <- file.SetLock(ctx, makeLock(fs.LockWrite, 3), true) }()
			time.Sleep(time.Second)
			require.NoError(t, file.SetLock(ctx, makeLock(fs.LockRead, 3), false))
		}
		require.NoError(t, file.ReleaseLocks(ctx, 1))
		require.NoError(t, <-upgrades)
		require.NoError(t, <-upgrades)
		require.NoError(t, file.ReleaseLocks(ctx, 3))
		require.NoError(t, <-first)
	})
}

func TestQueuedLockWaitersOutlastAnOutage(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		holder := cluster.openClient().openFile("file")
		require.NoError(t, holder.SetLock(t.Context(), exclusiveFlock(1), false))
		clients := cluster.openClients(3)
		var results []<-chan error
		for _, client := range clients {
			results = append(results, cluster.startLockWaiter(t.Context(), client.openFile("file"), fs.Lock{Type: fs.LockRead, IsFlock: true, Owner: 1}))
		}
		for _, client := range clients {
			cluster.Network.Isolate(client.process.Name)
		}
		require.NoError(t, holder.Close(t.Context()))
		time.Sleep(90 * time.Second)
		cluster.Heal()
		for _, result := range results {
			assert.NoError(t, <-result)
		}
	})
}
