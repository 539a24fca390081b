package fsck_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/fsck"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/namedsnapshot"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// retainLargeFile unlinks /outer/large after the snapshots "older" and "newer", and returns its retained garbage record.
func (f *fixture) retainLargeFile() (record *wire.Row) {
	for _, name := range []string{"older", "newer"} {
		_, err := namedsnapshot.NewCatalog(f.kv).Create(f.t.Context(), name)
		require.NoError(f.t, err)
	}
	require.EqualValues(f.t, largeFileSize, f.runCheck().VerifiedBytes, "the bytes that snapshots share with a live file are read once")
	require.NoError(f.t, f.fileSystem.Unlink(f.t.Context(), superuser, f.outer, "large"))
	require.NoError(f.t, f.fileSystem.Unlink(f.t.Context(), superuser, fs.RootInode, "alias"))
	f.cluster.WaitUntil("the garbage record is retained", func() bool {
		record = f.findRow(f.large, schema.GarbageRecordPrefix())
		return record.Value.Retention != nil
	})
	return record
}

func TestRepairKeepsTheChunksOfSnapshotsWithoutTheirGarbageRecord(t *testing.T) {
	runWithFixture(t, testcluster.Config{RunsMaintenance: true}, func(t *testing.T, f *fixture) {
		_, err := f.kv.CommitIdempotent(t.Context(), kvclient.Delete(f.large, f.retainLargeFile().Key))
		require.NoError(t, err)
		require.NoError(t, fsck.Repair(t.Context(), f.kv, func(description string) { t.Error(description) }))
		report := f.runCheck()
		require.Empty(t, report.Problems)
		require.Equal(t, 2, report.SnapshotCount)
		require.EqualValues(t, largeFileSize, report.VerifiedBytes)
	})
}

func TestLostChunkIsReportedInEachSnapshot(t *testing.T) {
	runWithFixture(t, testcluster.Config{RunsMaintenance: true}, func(t *testing.T, f *fixture) {
		f.retainLargeFile()
		require.NoError(t, kvclient.VisitGroups(t.Context(), f.kv.Read, wire.FirstDataGroup, math.MaxUint64, 100, func(row *wire.Row) error {
			_, err := f.kv.CommitIdempotent(t.Context(), kvclient.Delete(row.Group, row.Key))
			return err
		}))
		problems := f.runCheck().Problems
		require.Len(t, problems, 2)
		require.Regexp(t, `^in snapshot "newer": unreadable bytes: "/(alias|outer/large)"`, problems[0].String())
		require.Equal(t, "older", problems[1].Snapshot)
	})
}

func TestSnapshotRetainsNoChunksOfAFileThatItDoesNotName(t *testing.T) {
	runWithFixture(t, testcluster.Config{RunsMaintenance: true}, func(t *testing.T, f *fixture) {
		ctx, catalog := t.Context(), namedsnapshot.NewCatalog(f.kv)
		before, err := catalog.Create(ctx, "before")
		require.NoError(t, err)
		require.NoError(t, f.fileSystem.Unlink(ctx, superuser, f.outer, "large"))
		require.NoError(t, f.fileSystem.Unlink(ctx, superuser, fs.RootInode, "alias"))
		_, err = catalog.Create(ctx, "after")
		require.NoError(t, err)
		var retention *wire.Retention
		f.cluster.WaitUntil("the garbage record is retained", func() bool {
			retention = f.findRow(f.large, schema.GarbageRecordPrefix()).Value.Retention
			return retention != nil
		})
		require.Equal(t, before.Timestamp, retention.SnapshotTimestamp)
		report := f.runCheck()
		require.Empty(t, report.Problems)
		require.EqualValues(t, largeFileSize, report.VerifiedBytes)

		require.NoError(t, catalog.Delete(ctx, "before"))
		f.cluster.WaitUntil("the chunks are deleted", func() bool {
			return kvclient.VisitGroups(ctx, f.kv.Read, wire.FirstDataGroup, math.MaxUint64, 100, func(*wire.Row) error { return assert.AnError }) == nil
		})
		require.Empty(t, f.runCheck().Problems)
	})
}
