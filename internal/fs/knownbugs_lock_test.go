package fs_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/verify/knownbug"
)

func TestInterruptionEndsALockConversionInAnOutage(t *testing.T) {
	var duration time.Duration
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.openClient()
		file := client.openFile("file")
		require.NoError(t, file.SetLock(t.Context(), fs.Lock{Type: fs.LockRead, IsFlock: true, Owner: 1}, false))
		ctx, cancel := context.WithCancel(t.Context())
		result, endOutage := startLockInOutage(ctx, cluster, client, file, exclusiveFlock(1))
		defer endOutage()
		cancel()
		startTime := time.Now()
		require.Error(t, <-result)
		duration = time.Since(startTime)
	})
	knownbug.ExpectFailure(t, "T236", func() error {
		if duration >= 3*time.Second {
			return fmt.Errorf("the call has ended %s of virtual time after its interruption", duration)
		}
		return nil
	})
}
