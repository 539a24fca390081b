package replication

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
)

// A read that returned within less than a round trip would have used a confirmation that was requested before it began.
func TestReadIndexNeverUsesAnEarlierConfirmation(t *testing.T) {
	const latency = 20 * time.Millisecond
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.writeValue(1, "value")
		leader := c.waitForLeader(1)
		c.network.SetLatency(latency, 0)
		c.network.SetMessageFaults(memnet.MessageFaults{DuplicateProbability: 1, MaxDelay: 5 * latency})
		var reads sync.WaitGroup
		for range 100 {
			reads.Go(func() {
				startTime := time.Now()
				assert.NoError(t, leader.waitForReadIndex(context.Background()))
				assert.GreaterOrEqual(t, time.Since(startTime), 2*latency)
			})
			time.Sleep(latency / 4)
		}
		reads.Wait()
	})
}
