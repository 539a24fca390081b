package fs_test

import (
	"context"
	"encoding/binary"
	"math"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/locktable"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
)

func exclusiveFlock(owner uint64) fs.Lock {
	return fs.Lock{Type: fs.LockWrite, IsFlock: true, Owner: owner}
}

func makeRecordLock(lockType fs.LockType, owner uint64, firstOffset, lastOffset int64) fs.Lock {
	return fs.Lock{Type: lockType, Owner: owner, FirstOffset: firstOffset, LastOffset: lastOffset}
}

func TestRecordLocksConflictAcrossClients(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client, ctx := cluster.openClient(), t.Context()
		local, remote := client.openFile("file"), cluster.openClient().openFile("file")
		lock := makeRecordLock(fs.LockWrite, 1, 10, 99)
		lock.ProcessID = 42
		require.NoError(t, local.SetLock(ctx, lock, false))

		// Equal owner IDs on two clients are different owners.
		assertErrno(t, syscall.EAGAIN, remote.SetLock(ctx, makeRecordLock(fs.LockRead, 1, 99, 200), false))
		assert.NoError(t, remote.SetLock(ctx, makeRecordLock(fs.LockWrite, 1, 100, math.MaxInt64), false))
		assert.NoError(t, remote.SetLock(ctx, exclusiveFlock(1), false))
		conflict, err := remote.FindConflictingLock(ctx, makeRecordLock(fs.LockRead, 1, 0, 50))
		require.NoError(t, err)
		assert.Equal(t, new(makeRecordLock(fs.LockWrite, 0, 10, 99)), conflict)
		conflict, err = local.FindConflictingLock(ctx, makeRecordLock(fs.LockRead, 2, 0, 50))
		require.NoError(t, err)
		assert.Equal(t, &lock, conflict)

		// A process may unlock through any of its descriptors, and closing any of them releases the rest.
		second := client.openFile("file")
		require.NoError(t, second.SetLock(ctx, makeRecordLock(fs.LockUnlock, 1, 40, 49), false))
		assert.NoError(t, remote.SetLock(ctx, makeRecordLock(fs.LockWrite, 1, 40, 49), false))
		assertErrno(t, syscall.EAGAIN, remote.SetLock(ctx, makeRecordLock(fs.LockWrite, 1, 0, 99), false))
		require.NoError(t, second.ReleaseLocks(ctx, 1))
		assert.NoError(t, remote.SetLock(ctx, makeRecordLock(fs.LockWrite, 1, 0, 99), false))

		require.NoError(t, remote.Close(ctx))
		assert.NoError(t, local.SetLock(ctx, makeRecordLock(fs.LockWrite, 1, 0, math.MaxInt64), false))
		assert.NoError(t, local.SetLock(ctx, exclusiveFlock(1), false))
	})
}

func TestInvalidLockRequestsAreRefused(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client, ctx := cluster.openClient(), t.Context()
		file, _, err := client.OpenPath(ctx, superuser, "file", syscall.O_RDONLY|syscall.O_CREAT, 0o644)
		require.NoError(t, err)
		assertErrno(t, syscall.EBADF, file.SetLock(ctx, makeRecordLock(fs.LockWrite, 1, 0, 0), false))
		assertErrno(t, syscall.EINVAL, file.SetLock(ctx, makeRecordLock(fs.LockRead, 1, 5, 4), false))
		assertErrno(t, syscall.EINVAL, file.SetLock(ctx, makeRecordLock(9, 1, 0, 0), false))
		assert.NoError(t, file.SetLock(ctx, exclusiveFlock(1), false))
		require.NoError(t, file.Close(ctx))
		assertErrno(t, syscall.EBADF, file.SetLock(ctx, exclusiveFlock(1), false))
	})
}

func TestBlockingLockGivesMutualExclusion(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		const ownerCount, incrementCount = 6, 15
		clients, ctx := cluster.openClients(3), t.Context()
		clients[0].writeFile("counter", make([]byte, 8))
		runConcurrently(ownerCount, func(index int) {
			for range incrementCount {
				file := clients[index%len(clients)].openFile("counter")
				require.NoError(t, file.SetLock(ctx, exclusiveFlock(uint64(index)), true))
				count := binary.BigEndian.Uint64(readAll(t, file))
				require.NoError(t, writeAt(t, file, binary.BigEndian.AppendUint64(nil, count+1), 0))
				require.NoError(t, file.Close(ctx))
			}
		})
		assert.EqualValues(t, ownerCount*incrementCount, binary.BigEndian.Uint64(clients[0].readFile("counter")))
	})
}

func TestConcurrentFlockUpgradesDoNotDeadlock(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		files := []*fs.File{cluster.openClient().openFile("file"), cluster.openClient().openFile("file")}
		for _, file := range files {
			require.NoError(t, file.SetLock(t.Context(), fs.Lock{Type: fs.LockRead, IsFlock: true, Owner: 1}, false))
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		runConcurrently(len(files), func(index int) {
			assert.NoError(t, files[index].SetLock(ctx, exclusiveFlock(1), true))
			assert.NoError(t, files[index].Close(ctx))
		})
	})
}

func TestInterruptedWaitLeavesNoLock(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		holder, waiter := cluster.openClient().openFile("file"), cluster.openClient().openFile("file")
		require.NoError(t, holder.SetLock(t.Context(), exclusiveFlock(1), false))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		assertErrno(t, syscall.EINTR, waiter.SetLock(ctx, exclusiveFlock(1), true))

		require.NoError(t, holder.SetLock(t.Context(), fs.Lock{IsFlock: true, Owner: 1}, false))
		conflict, err := holder.FindConflictingLock(t.Context(), exclusiveFlock(2))
		require.NoError(t, err)
		assert.Nil(t, conflict)
	})
}

// startLockInOutage begins a blocking request of owner 1 whose commit applies, but whose responses are lost until the result is called.
func startLockInOutage(ctx context.Context, cluster *testCluster, client *testClient, file *fs.File, lock fs.Lock) (result <-chan error, endOutage func()) {
	cluster.Network.SetMessageFaults(memnet.MessageFaults{DropResponseProbability: 1, Matches: func(source, _ string, method rpc.Method) bool {
		return source == client.process.Name && method == kvclient.MethodExecute
	}})
	result = startCall(func() error { return file.SetLock(ctx, lock, true) })
	cluster.WaitUntil("the commit has applied", func() bool {
		table, err := locktable.Decode(cluster.getValue(file.GetInode(), schema.LockTableKey()).GetData())
		return err == nil && slices.ContainsFunc(table, func(held locktable.Lock) bool { return held.Type == lock.Type })
	})
	return result, func() { cluster.Network.SetMessageFaults(memnet.MessageFaults{}) }
}

func TestInterruptionEndsALockCallInAnOutageAndLeavesNoLock(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.openClient()
		file, other := client.openFile("file"), cluster.openClient().openFile("file")
		// These cache the lock table, so the next request commits without a read.
		require.NoError(t, file.SetLock(t.Context(), exclusiveFlock(1), false))
		require.NoError(t, file.SetLock(t.Context(), fs.Lock{IsFlock: true, Owner: 1}, false))
		require.NoError(t, file.SetLock(t.Context(), fs.Lock{Type: fs.LockRead, Owner: 2}, false))
		ctx, cancel := context.WithCancel(t.Context())
		result, endOutage := startLockInOutage(ctx, cluster, client, file, exclusiveFlock(1))
		cancel()
		startTime := time.Now()
		assertErrno(t, syscall.EINTR, <-result)
		assert.Less(t, time.Since(startTime), 3*time.Second, "virtual time")
		endOutage()
		ctx, cancel = context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.NoError(t, other.SetLock(ctx, exclusiveFlock(1), true))
		assertErrno(t, syscall.EAGAIN, other.SetLock(ctx, fs.Lock{Type: fs.LockWrite, Owner: 2}, false))
	})
}

func TestAbandonedLockConversionEndsInAnOutageAndIsReleasedByClose(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.openClient()
		file, other := client.openFile("file"), cluster.openClient().openFile("file")
		require.NoError(t, file.SetLock(t.Context(), fs.Lock{Type: fs.LockRead, IsFlock: true, Owner: 1}, false))
		ctx, cancel := context.WithCancelCause(t.Context())
		result, endOutage := startLockInOutage(ctx, cluster, client, file, exclusiveFlock(1))
		cancel(fs.ErrCallAbandoned)
		startTime := time.Now()
		require.Error(t, <-result)
		assert.Less(t, time.Since(startTime), time.Second, "virtual time")
		endOutage()
		require.NoError(t, file.Close(t.Context()))
		require.NoError(t, other.SetLock(t.Context(), exclusiveFlock(1), false))
	})
}

func TestReleaseThatFailsInAnOutageIsRepeated(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client, other, ctx := cluster.openClient(), cluster.openClient(), t.Context()
		// The second handle keeps the pin, whose release would also release the lock.
		holder, second := client.openFile("file"), client.openFile("file")
		require.NoError(t, holder.SetLock(ctx, exclusiveFlock(1), false))
		cluster.CrashNode(0, 1, 2)
		assertErrno(t, syscall.EIO, holder.Close(ctx))
		for index := range 3 {
			cluster.RestartNode(index)
		}
		ctx, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		assert.NoError(t, other.openFile("file").SetLock(ctx, exclusiveFlock(1), true))
		assert.NoError(t, second.Close(ctx))
	})
}

func TestFileThatUnlockedIsNotFenced(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client, ctx := cluster.openClient(), t.Context()
		file := client.openFile("file")
		require.NoError(t, file.SetLock(ctx, exclusiveFlock(1), false))
		require.NoError(t, file.SetLock(ctx, fs.Lock{IsFlock: true, Owner: 1}, false))
		cluster.Network.Isolate(client.process.Name)
		cluster.WaitUntil("the session is removed", func() bool { return cluster.countSessionKeys() == 0 })
		cluster.Heal()
		assert.NoError(t, file.SetLock(ctx, exclusiveFlock(1), false))
		assert.NoError(t, writeAt(t, file, []byte("data"), 0))
	})
}

func TestLateCloseKeepsLocksOfNewHolderWithSameOwner(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client, ctx := cluster.openClient(), t.Context()
		closed, reopened, remote := client.openFile("file"), client.openFile("file"), cluster.openClient().openFile("file")
		require.NoError(t, closed.SetLock(ctx, exclusiveFlock(1), false))
		require.NoError(t, closed.SetLock(ctx, makeRecordLock(fs.LockWrite, 1, 0, 99), false))
		require.NoError(t, reopened.SetLock(ctx, exclusiveFlock(1), false))
		require.NoError(t, reopened.SetLock(ctx, makeRecordLock(fs.LockWrite, 1, 50, 149), false))
		require.NoError(t, closed.Close(ctx))

		assertErrno(t, syscall.EAGAIN, remote.SetLock(ctx, exclusiveFlock(1), false))
		for _, offset := range []int64{50, 149} {
			assertErrno(t, syscall.EAGAIN, remote.SetLock(ctx, makeRecordLock(fs.LockRead, 1, offset, offset), false))
		}
		assert.NoError(t, remote.SetLock(ctx, makeRecordLock(fs.LockWrite, 1, 0, 49), false))

		require.NoError(t, reopened.Close(ctx))
		assert.NoError(t, remote.SetLock(ctx, exclusiveFlock(1), false))
		assert.NoError(t, remote.SetLock(ctx, makeRecordLock(fs.LockWrite, 1, 0, math.MaxInt64), false))
	})
}

func TestLostRecordLockFencesOtherFilesOfItsOwner(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.openClient()
		locked, ofOwner, ofOther := client.openFile("file"), client.openFile("file"), client.openFile("file")
		require.NoError(t, locked.SetLock(t.Context(), makeRecordLock(fs.LockWrite, 1, 0, 99), false))
		cluster.Network.Isolate(client.process.Name)
		cluster.WaitUntil("the session is removed", func() bool { return cluster.countSessionKeys() == 0 })
		cluster.Heal()
		ofOwner.InheritFence(1)
		ofOther.InheritFence(2)
		assert.ErrorIs(t, writeAt(t, ofOwner, []byte("stale"), 0), fs.ErrSessionExpired)
		assert.NoError(t, writeAt(t, ofOther, []byte("data"), 0))
	})
}
