package lifecycle_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/verify/knownbug"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func TestLostNodesThatReachOnlyEachOther(t *testing.T) {
	runWithConfig(t, testcluster.Config{}, func(t *testing.T, f *fixture) {
		client := f.NewClient()
		f.putKey(client, testGroup, "old")
		time.Sleep(time.Second)
		f.CrashNode(1, 2)
		f.recoverInSteps(1, 2)
		f.putKey(client, testGroup, "new")
		f.CrashNode(0)
		f.RestartNode(1)
		f.RestartNode(2)
		_, err := client.Get(t.Context(), testGroup, []byte("key"))
		require.ErrorIs(t, err, kvclient.ErrUnavailable)

		knownbug.ExpectFailure(t, "K23", func() error {
			if value, err := f.NewClient().Get(t.Context(), testGroup, []byte("key")); err == nil && string(value.GetData()) != "new" {
				return fmt.Errorf("a new client reads %q after the acknowledged write of %q", value.GetData(), "new")
			}
			return nil
		})
	})
}
