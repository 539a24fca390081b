package fusedev

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

func TestPooledThreadsAreUnboundedReusedAndHoldNoFile(t *testing.T) {
	const callCount = 2 * maxIdleThreadCount
	connection := startConnection(t, Options{MaxRequestLength: smallDataLength}, newEmptyHandler())
	var arrivals sync.WaitGroup
	var calls errgroup.Group
	var threadIDs sync.Map
	arrivals.Add(callCount)
	for range callCount {
		calls.Go(func() error {
			return RunPooled(func() error {
				threadIDs.Store(unix.Gettid(), nil)
				arrivals.Done()
				arrivals.Wait()
				return nil
			})
		})
	}
	require.NoError(t, calls.Wait())
	waitUntil(t, "a thread is reused", func() (isReused bool) {
		_ = RunPooled(func() error {
			_, isReused = threadIDs.Load(unix.Gettid())
			return nil
		})
		return isReused
	})
	for _, descriptor := range []int{connection.descriptor, connection.detachedRoot} {
		require.ErrorIs(t, RunPooled(func() error { return unix.Fstat(descriptor, new(unix.Stat_t)) }), unix.EBADF)
	}
}
