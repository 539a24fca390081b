package payload

import (
	"errors"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOpenFindsThePayloadsThatOneRestoredSegmentLacks(t *testing.T) {
	for name, isDeleted := range map[string]bool{"restored": false, "deleted": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newDiskFixture(t, testSegmentBytes)
				freed, kept, newest := generatePayload(1, 100_000), generatePayload(2, 100_000), generatePayload(3, 100_000)
				f.holdPayload(freed, "freed")
				f.holdPayload(kept, "kept")
				path := f.files.getPath(f.findLocation(kept).SegmentId)
				backup, err := os.ReadFile(path)
				require.NoError(t, err)
				f.removeHolder(freed, "freed")
				advanceTime(2 * releaseDelay)
				f.holdPayload(newest, "newest")
				require.Less(t, f.findLocation(newest).Offset, f.findLocation(kept).Offset)
				advanceTime(fullScanInterval)
				require.NoError(t, f.engine.Sync())
				f.closeStore()

				if isDeleted {
					require.NoError(t, os.Remove(path))
				} else {
					require.NoError(t, errors.Join(os.WriteFile(path, backup, 0o600), os.Chtimes(path, time.Unix(1, 0), time.Unix(1, 0))))
				}
				f.openStore(f.config, 0)
				f.requireStored(kept, !isDeleted)
				f.requireStored(newest, false)
			})
		})
	}
}
