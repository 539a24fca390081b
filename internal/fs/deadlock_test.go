package fs_test

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
)

func makeProcessLock(lockType fs.LockType, owner uint64) fs.Lock {
	return fs.Lock{Type: lockType, Owner: owner, DetectsDeadlock: true}
}

func TestOneWaitOfEachDeadlockFails(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		clients, ctx := cluster.openClients(3), t.Context()
		for _, form := range []struct{ ownerCount, clientCount, fileCount int }{{2, 1, 1}, {2, 2, 1}, {2, 2, 2}, {12, 3, 12}} {
			results := make(chan error, form.ownerCount)
			for index := range form.ownerCount {
				client, owner := clients[index%form.clientCount], uint64(index+1)
				held, requested := client.openFile(fmt.Sprint(index%form.fileCount)), client.openFile(fmt.Sprint((index+1)%form.fileCount))
				require.NoError(t, held.SetLock(ctx, makeProcessLock(fs.LockRead, owner), false))
				time.AfterFunc(time.Second, func() {
					err := requested.SetLock(ctx, makeProcessLock(fs.LockWrite, owner), true)
					_, _ = held.Close(ctx), requested.Close(ctx)
					results <- err
				})
			}
			time.Sleep(10 * time.Second)
			require.Len(t, results, form.ownerCount, "%+v", form)
			counts := map[syscall.Errno]int{}
			for range form.ownerCount {
				counts[fs.GetErrno(<-results)]++
			}
			require.Equal(t, map[syscall.Errno]int{0: form.ownerCount - 1, syscall.EDEADLK: 1}, counts, "%+v", form)
		}
	})
}

func TestRecordOfEndedWaitCausesNoDeadlock(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		first, second, ctx := cluster.openClient(), cluster.openClient(), t.Context()
		lock := makeProcessLock(fs.LockWrite, 1)
		require.NoError(t, first.openFile("first").SetLock(ctx, lock, false))
		require.NoError(t, second.openFile("second").SetLock(ctx, lock, false))
		// The first client cannot delete the record of its interrupted wait.
		waitContext, interrupt := context.WithCancel(ctx)
		time.AfterFunc(time.Second, func() {
			first.process.Crash()
			interrupt()
		})
		assertErrno(t, syscall.EINTR, first.openFile("second").SetLock(waitContext, lock, true))
		require.NoError(t, second.openFile("first").SetLock(ctx, lock, true))
		second.Close()
		cluster.WaitUntil("no session has a key", func() bool { return cluster.countSessionKeys() == 0 })
	})
}

func TestChainOfWaitsIsNoDeadlock(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		clients, ctx, lock := cluster.openClients(3), t.Context(), makeProcessLock(fs.LockWrite, 1)
		var held []*fs.File
		for index, client := range clients {
			held = append(held, client.openFile(fmt.Sprint(index)))
			require.NoError(t, held[index].SetLock(ctx, lock, false))
		}
		runConcurrently(len(clients), func(index int) {
			defer held[index].Close(ctx)
			if index == 0 {
				time.Sleep(20 * time.Second)
			} else {
				assertErrno(t, 0, clients[index].openFile(fmt.Sprint(index-1)).SetLock(ctx, lock, true))
			}
		})
	})
}

func TestAbandonedWaitCausesNoDeadlock(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		first, second, ctx := cluster.openClient(), cluster.openClient(), t.Context()
		lock, held := makeProcessLock(fs.LockWrite, 1), first.openFile("first")
		require.NoError(t, held.SetLock(ctx, lock, false))
		require.NoError(t, second.openFile("second").SetLock(ctx, lock, false))
		waitContext, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		assertErrno(t, syscall.EINTR, first.openFile("second").SetLock(waitContext, lock, true))
		time.AfterFunc(20*time.Second, func() { _ = held.Close(ctx) })
		require.NoError(t, second.openFile("first").SetLock(ctx, lock, true))
	})
}

func TestDeadlockOfConstantlyInterruptedWaitIsDetected(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		first, second, ctx := cluster.openClient(), cluster.openClient(), t.Context()
		lock := makeProcessLock(fs.LockWrite, 1)
		require.NoError(t, first.openFile("first").SetLock(ctx, lock, false))
		require.NoError(t, second.openFile("second").SetLock(ctx, lock, false))
		interrupted, interrupt := context.WithCancel(ctx)
		interrupt()
		requested := []*fs.File{first.openFile("second"), second.openFile("first")}
		cluster.WaitUntil("a wait has failed", func() bool {
			return slices.ContainsFunc(requested, func(file *fs.File) bool { return fs.GetErrno(file.SetLock(interrupted, lock, true)) == syscall.EDEADLK })
		})
	})
}
