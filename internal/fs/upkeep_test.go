package fs_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/metrics"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// countEngineReads returns the keys that all nodes have read from their engines for requests.
func (c *testCluster) countEngineReads() (keyCount float64) {
	for index := range c.CountNodes() {
		recorder := httptest.NewRecorder()
		metrics.NewHandler(c.GetStore(index).WriteMetrics).ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/metrics", nil))
		count, err := strconv.ParseFloat(regexp.MustCompile(`\nnereid_store_read_keys_total (.*)`).FindStringSubmatch(recorder.Body.String())[1], 64)
		require.NoError(c.t, err)
		keyCount += count
	}
	return keyCount
}

func TestRenewalsOfManySubscribersReadNoKeyFromTheEngine(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		const clientCount, fileCount, renewalCount = 20, 10, 10
		writer, readers := cluster.openClient(), cluster.openClients(clientCount)
		caches := make([]*testCache, clientCount)
		for fileIndex := range fileCount {
			writer.writeFile(fmt.Sprint(fileIndex), nil)
			for index, reader := range readers {
				caches[index] = reader.addCache(fmt.Sprint(fileIndex), true)
			}
		}
		time.Sleep(5 * time.Second)
		startCount := cluster.countEngineReads()
		time.Sleep(renewalCount * wire.SubscriptionRenewalInterval)
		assert.Less(t, cluster.countEngineReads()-startCount, float64(clientCount*fileCount*renewalCount/2), "a renewal has two keys")

		readers[0].process.Crash()
		assert.Less(t, appendAndCheck(t, writer.openFile(fmt.Sprint(fileCount-1)), caches...), 2*time.Second)
	})
}

func TestIdleSubscriberSendsFewPings(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		const secondCount, maxBytesPerSecond = 20, 600 // Pings at the rate of an ordinary call would make it over 700.
		reader := cluster.openClient()
		reader.addCache("file", true)
		time.Sleep(5 * time.Second)
		startBytes := reader.process.GetSentBytes()
		time.Sleep(secondCount * time.Second)
		assert.Less(t, reader.process.GetSentBytes()-startBytes, int64(secondCount*maxBytesPerSecond))
	})
}
