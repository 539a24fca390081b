package fs_test

import (
	"math"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
)

func TestAnnouncedCloseDecidesALockRequest(t *testing.T) {
	for name, lock := range map[string]fs.Lock{"flock": exclusiveFlock(1), "record lock": makeRecordLock(fs.LockWrite, 1, 0, math.MaxInt64)} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testCluster) {
				holder, contender, ctx := cluster.openClient().openFile("file"), cluster.openClient().openFile("file"), t.Context()
				require.Nil(t, holder.AnnounceClose(ctx), "the file has no lock")
				require.NoError(t, holder.SetLock(ctx, lock, false))
				// requestLock returns how long the request has taken, if action runs after one second.
				requestLock := func(action func()) (time.Duration, error) {
					startTime := time.Now()
					time.AfterFunc(time.Second, action)
					err := contender.SetLock(ctx, lock, false)
					return time.Since(startTime).Round(time.Second), err
				}

				endClose := holder.AnnounceClose(ctx)
				laterCloses := make(chan func(), 1)
				duration, err := requestLock(func() {
					laterCloses <- holder.AnnounceClose(ctx)
					endClose()
				})
				assertErrno(t, syscall.EAGAIN, err)
				require.Equal(t, time.Second, duration, "the request waits only for earlier closes")

				duration, err = requestLock(func() {})
				assertErrno(t, syscall.EAGAIN, err)
				require.Equal(t, fs.CloseMarkTimeout, duration)

				(<-laterCloses)()
				duration, err = requestLock(func() {})
				assertErrno(t, syscall.EAGAIN, err)
				require.Zero(t, duration)

				endClose = holder.AnnounceClose(ctx)
				time.AfterFunc(time.Second, func() { _ = holder.Close(ctx) }) // The next calls check its effect.
				conflict, err := contender.FindConflictingLock(ctx, lock)
				require.NoError(t, err)
				require.Nil(t, conflict)
				endClose()
				require.NoError(t, contender.SetLock(ctx, lock, false))
			})
		})
	}
}

func TestAnnouncedCloseKeepsLocksAndDelaysNoCertainRefusal(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client, ctx := cluster.openClient(), t.Context()
		closing, other, contender := client.openFile("file"), client.openFile("file"), cluster.openClient().openFile("file")
		require.NoError(t, closing.SetLock(ctx, makeRecordLock(fs.LockWrite, 1, 0, 9), false))
		require.NoError(t, other.SetLock(ctx, makeRecordLock(fs.LockWrite, 2, 10, 19), false))
		endClose, startTime := closing.AnnounceClose(ctx), time.Now()
		assertErrno(t, syscall.EAGAIN, contender.SetLock(ctx, makeRecordLock(fs.LockWrite, 1, 0, 19), false))
		require.NoError(t, contender.SetLock(ctx, makeRecordLock(fs.LockWrite, 1, 20, 29), false))
		endClose()
		assertErrno(t, syscall.EAGAIN, contender.SetLock(ctx, makeRecordLock(fs.LockWrite, 1, 0, 9), false))
		require.Less(t, time.Since(startTime), time.Second)
	})
}
