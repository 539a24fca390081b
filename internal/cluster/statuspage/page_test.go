package statuspage

import (
	"encoding/json"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func TestErrorRateIsUnknownWhileARangeHasNoMajority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{NodeCount: 4})
		page := New(cluster.Admin, cluster.ListAddresses())
		takeSample := func() string {
			require.True(t, page.updateActivity(t.Context()))
			history := page.getState().History
			encoded, err := json.Marshal(history[len(history)-1])
			require.NoError(t, err)
			return string(encoded)
		}
		assert.Contains(t, takeSample(), `"errors_per_second":0`)
		cluster.CrashNode(0, 1, 2)
		time.Sleep(10 * time.Second)
		assert.NotContains(t, takeSample(), "errors_per_second")
	})
}
