package fs_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/nereidfs/nereid/internal/verify/knownbug"
)

// The delay of each message stands for the time for which its receiver waits for a processor.
func TestOverloadedClusterServesWrites(t *testing.T) {
	var writeErr error
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		file := cluster.openClient().openFile("file")
		cluster.Network.SetLatency(time.Second, 0)
		defer cluster.Network.SetLatency(0, 0)
		writeErr = writeAt(t, file, []byte{1}, 0)
	})
	knownbug.ExpectFailure(t, "K34", func() error { return writeErr })
}

func TestNewSubscriptionOutlastsAnOverload(t *testing.T) {
	var expiryErr error
	runWithCluster(t, func(_ *testing.T, cluster *testCluster) {
		cache := cluster.openClient().addCache("file", true)
		cluster.Network.SetLatency(200*time.Millisecond, 0)
		defer cluster.Network.SetLatency(0, 0)
		time.Sleep(5 * time.Second)
		if count := cache.countExpiries(); count > 0 {
			expiryErr = fmt.Errorf("the subscription has expired %d times, expected 0", count)
		}
	})
	knownbug.ExpectFailure(t, "K34", func() error { return expiryErr })
}
