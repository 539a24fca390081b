package fs_test

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/verify/knownbug"
)

// The delay of each message stands for the time for which its receiver waits for a processor.
func TestOverloadedClusterServesWrites(t *testing.T) {
	var firstWriteErr error
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.openClient()
		file := client.openFile("file")
		cluster.Network.SetLatency(time.Second, 0)
		defer cluster.Network.SetLatency(0, 0)
		// The first write also waits for reconnections and an election, which leave it as little as 2 s of its timeout.
		firstWriteErr = writeAt(t, file, []byte{1}, 0)
		require.NoError(t, writeAt(t, file, []byte{1}, 0))
		// These commit in several ranges.
		for index := range 4 {
			client.makeDirectory(strconv.Itoa(index))
		}
	})
	knownbug.ExpectIntermittentFailure(t, "K34", func() error { return firstWriteErr })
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
