package payload

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestWritesInProgressCountAgainstTheFreeSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const length = 256 << 10
		f := newFixture(t, 0)
		f.disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 16 << 30, AvailBytes: 1<<30 + length*3/2})
		resumed := make(chan struct{})
		f.diskHook.Store(new(errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWriteAt && strings.HasPrefix(operation.Path, f.config.Directory+"/") {
				<-resumed
			}
			return nil
		})))
		results := make(chan error, 2)
		for seed := range uint64(2) {
			payload := generatePayload(seed, length)
			go func() { results <- f.Stage(t.Context(), payload.PayloadReference, payload.data) }()
			synctest.Wait()
		}
		close(resumed)
		require.ErrorIs(t, <-results, ErrNoSpace)
		require.NoError(t, <-results)
	})
}
