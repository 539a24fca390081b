package wal

import (
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCallerWaitsOnlyForItsOwnFrame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, _, err := recoverLog(vfs.NewMem(), 0)
		require.NoError(t, err)
		log.config.OnWrite = func(PendingFrame) func() { return func() { time.Sleep(time.Second) } }
		random, startTime := rand.New(rand.NewPCG(1, 0)), time.Now()
		var callers sync.WaitGroup
		startSync := func(end Position, expectedDuration time.Duration) {
			callers.Go(func() {
				assert.NoError(t, log.SyncTo(end))
				assert.Equal(t, expectedDuration, time.Since(startTime))
			})
			synctest.Wait()
		}
		appendRecord(t, log, random, 100)
		firstEnd := log.GetEnd()
		for range 3 {
			startSync(firstEnd, time.Second)
			appendRecord(t, log, random, 100)
			startSync(log.GetEnd(), 2*time.Second)
		}
		callers.Wait()
		require.NoError(t, log.Close())
	})
}
