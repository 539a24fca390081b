package content_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// slowLinkRate, in bytes per second, carries one fragment of a chunk of 1 MiB in 4 s.
const slowLinkRate = 64 * kibibyte

// narrowCluster has every node in each coded range.
var narrowCluster = testcluster.Config{NodeCount: 6, DataRangeCount: 6, CodedRangeCount: 1}

func TestWriteAvoidsOneSlowLink(t *testing.T) {
	for name, config := range map[string]testcluster.Config{"relocation": wideCluster, "fallback": narrowCluster} {
		t.Run(name, func(t *testing.T) {
			runWithWideFixture(t, config, func(t *testing.T, f *fixture) {
				_, nodeIndexes := f.findSeparateStripe()
				f.cluster.Network.LimitInboundBandwidth(f.cluster.GetNodeName(nodeIndexes[0]), slowLinkRate)
				data, startTime := f.generateBytes(mebibyte), time.Now()
				require.NoError(t, f.writeStripes(data))
				t.Logf("%v, %+v", time.Since(startTime), f.store.GetStagedBytes())
				assert.Less(t, time.Since(startTime), 15*time.Second, "virtual time")
				assert.Equal(t, name == "fallback", f.store.GetStagedBytes().Replicated > 0)
				f.requireStripes(data)
			})
		})
	}
}

func TestWriteWaitsIfSeveralLinksAreSlow(t *testing.T) {
	runWithWideFixture(t, narrowCluster, func(t *testing.T, f *fixture) {
		_, nodeIndexes := f.findSeparateStripe()
		for _, nodeIndex := range nodeIndexes {
			f.cluster.Network.LimitInboundBandwidth(f.cluster.GetNodeName(nodeIndex), 8*slowLinkRate)
		}
		require.NoError(t, f.writeStripes(f.generateBytes(mebibyte)))
		assert.Equal(t, content.StagedBytes{Coded: stripeCount * mebibyte}, f.store.GetStagedBytes())
	})
}
