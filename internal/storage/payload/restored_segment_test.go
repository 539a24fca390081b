package payload

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/storage/engine"
)

func TestOpenFindsThePayloadsThatOneRestoredSegmentLacks(t *testing.T) {
	for _, name := range []string{"restored", "deleted", "truncated"} {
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
				keptOffset := f.findLocation(kept).Offset
				f.closeStore()

				switch name {
				case "truncated":
					require.NoError(t, os.Truncate(path, keptOffset))
				case "deleted":
					require.NoError(t, os.Remove(path))
				default:
					require.NoError(t, errors.Join(os.WriteFile(path, backup, 0o600), os.Chtimes(path, time.Unix(1, 0), time.Unix(1, 0))))
				}
				f.openStore(f.config, 0)
				f.requireStored(kept, name == "restored")
				f.requireStored(newest, name == "truncated")
			})
		})
	}
}

// restoreFormat2Segment reports whether Open still counts as stored a payload of disk format 2 that its restored segment lacks.
func restoreFormat2Segment(t *testing.T, isUpgraded, hasRunSince bool) (isStored bool) {
	synctest.Test(t, func(t *testing.T) {
		f, earlier, later := newDiskFixture(t, testSegmentBytes), generatePayload(1, 100_000), generatePayload(2, 100_000)
		f.holdPayload(earlier, "earlier")
		segmentID := f.findLocation(earlier).SegmentId
		backup, err := os.ReadFile(f.files.getPath(segmentID))
		require.NoError(t, err)
		f.holdPayload(later, "later")
		advanceTime(fullScanInterval)
		for _, stored := range []testPayload{earlier, later} {
			allocated := getExtent(f.findLocation(stored))
			key := encodeNumericKey(kindExtent, segmentID, uint64(allocated.offset))
			require.NoError(t, f.engine.Set(key, binary.BigEndian.AppendUint32(nil, uint32(allocated.length)), engine.Sync))
		}
		if !isUpgraded || hasRunSince {
			require.NoError(t, f.engine.Delete([]byte(format2VerifiedKey), engine.Sync))
		}
		if !isUpgraded {
			require.NoError(t, f.engine.Set([]byte(versionKey), make([]byte, 8), engine.Sync))
			require.NoError(t, os.Remove(filepath.Join(f.config.Directory, versionFileName)))
		}
		f.closeStore()

		require.NoError(t, os.WriteFile(f.files.getPath(segmentID), backup, 0o600))
		if isUpgraded && hasRunSince {
			stopTime := f.getVersionTime().Add(24 * time.Hour)
			require.NoError(t, os.Chtimes(filepath.Join(f.config.Directory, versionFileName), stopTime, stopTime))
		}
		f.openStore(f.config, 0)
		f.requireStored(earlier, true)
		isStored, err = f.IsStored(later.PayloadReference)
		require.NoError(t, err)
	})
	return isStored
}

func TestOpenFindsThePayloadsThatARestoredSegmentOfFormat2Lacks(t *testing.T) {
	require.False(t, restoreFormat2Segment(t, true, false))
}

func TestUpgradeFindsThePayloadsThatARestoredSegmentLacks(t *testing.T) {
	require.False(t, restoreFormat2Segment(t, false, false))
}

func TestUpgradeFindsASegmentThatWasRestoredBeforeTheLastRunInFormat2(t *testing.T) {
	require.False(t, restoreFormat2Segment(t, false, true))
	require.False(t, restoreFormat2Segment(t, true, true), "the store has since run in disk format 3")
}

// waitForNextFileTime returns once a change gets a later st_ctime than path has, which takes a tick of the kernel's clock.
func waitForNextFileTime(t *testing.T, path string) {
	readChangeTime := func(path string) time.Time {
		info, err := vfs.Default.Stat(path)
		require.NoError(t, err)
		return getChangeTime(info)
	}
	for directory := t.TempDir(); !readChangeTime(directory).After(readChangeTime(path)); {
		require.NoError(t, os.Chmod(directory, 0o700))
	}
}

func TestOpenStoreFindsThePayloadsThatAnOverwrittenSegmentLacks(t *testing.T) {
	for _, name := range []string{"overwritten", "overwritten and extended", "renamed", "deleted"} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, kept, lost, added := newDiskFixture(t, testSegmentBytes), generatePayload(1, 100_000), generatePayload(2, 100_000), generatePayload(3, 100_000)
				f.holdPayload(kept, "kept")
				path := f.files.getPath(f.findLocation(kept).SegmentId)
				backup, err := os.ReadFile(path)
				require.NoError(t, err)
				f.holdPayload(lost, "lost")
				advanceTime(3 * releaseDelay)
				waitForNextFileTime(t, path)

				switch name {
				case "renamed":
					require.NoError(t, errors.Join(os.WriteFile(path+".new", backup, 0o600), os.Rename(path+".new", path)))
				case "deleted":
					require.NoError(t, os.Remove(path))
				default:
					require.NoError(t, os.WriteFile(path, backup, 0o600))
				}
				if name == "overwritten and extended" {
					f.holdPayload(added, "added")
					require.Equal(t, f.findLocation(kept).SegmentId, f.findLocation(added).SegmentId)
				}
				advanceTime(2 * segmentWatchInterval)
				f.requireStored(kept, name != "deleted")
				f.requireStored(lost, false)
			})
		})
	}
}

func TestSegmentThatIsCopiedOverwrittenAndExtendedBetweenTwoChecksIsVerified(t *testing.T) {
	for name, isRestarted := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, kept, lost, added := newDiskFixture(t, testSegmentBytes), generatePayload(1, 100_000), generatePayload(2, 100_000), generatePayload(3, 100_000)
				f.holdPayload(kept, "kept")
				path := f.files.getPath(f.findLocation(kept).SegmentId)
				backup, err := os.ReadFile(path)
				require.NoError(t, err)
				f.holdPayload(lost, "lost")
				require.NoError(t, os.WriteFile(path, backup, 0o600))
				f.holdPayload(added, "added")
				require.Equal(t, f.findLocation(kept).SegmentId, f.findLocation(added).SegmentId)

				advanceTime(segmentWatchInterval - time.Second)
				if isRestarted {
					require.NoError(t, f.engine.Sync())
					f.closeStore()
					f.openStore(f.config, 0)
				} else {
					advanceTime(segmentWatchInterval)
				}
				f.requireStored(kept, true)
				f.requireStored(lost, false)
				f.requireStored(added, true)
			})
		})
	}
}
