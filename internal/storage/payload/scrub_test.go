package payload

import (
	"context"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/vfs"
	"github.com/nereidfs/nereid/internal/storage/vfs/errorfs"
)

func TestScrubContinuesPastUnreadableTables(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tableCount, valueBytes, scrubInterval = 2, 50_000, 2 * time.Second
		var reportedErrors sync.Map
		f := &fixture{t: t, onCorruption: func(err error) { reportedErrors.Store(err.Error(), nil) }}
		f.openMemoryStore(vfs.NewCrashableMem(), 16<<20)
		t.Cleanup(f.closeStore)
		// The payload index gets a small table of its own, which stays readable.
		payload := generatePayload(1, 5000)
		f.holdPayload(payload, "a")
		f.corruptPayload(payload, 0)
		require.NoError(t, f.engine.Flush())

		for index := range byte(tableCount) {
			require.NoError(t, f.engine.WriteBatch(engine.Sync, func(batch *engine.Batch) error {
				return batch.Set([]byte{byte(engine.TableLatest), index}, generatePayload(2, valueBytes).data.Bytes())
			}))
			require.NoError(t, f.engine.Flush())
		}
		synctest.Wait()
		failRead := errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind != errorfs.OpFileReadAt || !strings.HasSuffix(operation.Path, ".sst") {
				return nil
			}
			if info, err := f.disk.Stat(operation.Path); err == nil && info.Size() > valueBytes {
				return syscall.EIO
			}
			return nil
		})
		f.diskHook.Store(&failRead)
		require.Zero(t, f.countRecords(kindMissing))

		ctx, cancel := context.WithTimeout(t.Context(), scrubInterval*3/2)
		defer cancel()
		f.RunScrub(ctx, scrubInterval)

		var messages []any
		for message := range reportedErrors.Range {
			messages = append(messages, message)
		}
		require.Len(t, messages, tableCount, "expected one report for each unreadable table")
		require.Equal(t, 1, f.countRecords(kindMissing), "the scrub did not reach the corrupt payload")
	})
}
