package kvserver_test

import (
	"testing"
	"time"

	"github.com/nereidfs/nereid/internal/verify/knownbug"
)

// The election takes longer than clientTimeout, and reports no progress.
func TestTransactionOutlastsAnElectionWithSlowSyncs(t *testing.T) {
	var commitErr error
	runSlowSyncCluster(t, func(t *testing.T, cluster *slowSyncCluster) {
		client := cluster.NewClient()
		cluster.CrashNode(0)
		cluster.syncDuration.Store(int64(9 * time.Second))
		_, commitErr = commit(t.Context(), client, newAddition(0, 1), newAddition(1, 1), newAddition(2, 1))
	})
	knownbug.ExpectFailure(t, "T233", func() error { return commitErr })
}
