package node_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/nereidfs/nereid/internal/base/metrics"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func TestMetricsHaveTheProblemsOfStatus(t *testing.T) {
	runWithMarkerFaults(t, failMarkerOperation, func(t *testing.T, cluster *testcluster.Cluster, faultyIndex *atomic.Int64) {
		isExported := func() bool {
			recorder := httptest.NewRecorder()
			for index := range 3 {
				metrics.NewHandler(cluster.GetNode(index).WriteMetrics).ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/", nil))
			}
			return strings.Contains(recorder.Body.String(), `nereid_problems{kind="marker_failed",severity="error"} 1`)
		}
		faultyIndex.Store(int64(cluster.WaitForLeader(wire.SnapshotCatalogGroup)))
		putValue(t, cluster.NewClient(), "value")
		cluster.WaitUntil("the metrics have the problem", isExported)
		faultyIndex.Store(-1)
		cluster.WaitUntil("the metrics lack the problem", func() bool { return !isExported() })
	})
}
