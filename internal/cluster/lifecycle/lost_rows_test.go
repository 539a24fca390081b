package lifecycle_test

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/fsck"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// loseRows stops the nodes, with what engine.Repair leaves of a lost table that had the values of the groups up to lastGroup.
func (f *fixture) loseRows(lastGroup uint64, indexes ...int) {
	start, end := engine.GetGroupSpan(engine.TableLatest, 0, lastGroup)
	for _, index := range indexes {
		f.IsolateNode(index)
	}
	for _, index := range indexes {
		require.NoError(f.t, f.GetNode(index).GetEngine().WriteBatch(engine.Sync, func(batch *engine.Batch) error {
			return cmp.Or(batch.DeleteRange(start, end), batch.Set(slices.Concat([]byte("Ex"), make([]byte, 16), start), end))
		}))
		f.CrashNode(index)
	}
	f.Heal()
}

func (f *fixture) restartAndRequireUsableFilesystem(expectsSteps bool) {
	for index := range f.CountNodes() {
		if f.GetNode(index) == nil {
			f.RestartNode(index)
		}
	}
	require.Equal(f.t, expectsSteps, len(f.recoverInSteps()) > 0)
	client := f.NewClient()
	require.NoError(f.t, fsck.Repair(f.t.Context(), client, func(string) {}))
	fileSystem, err := fs.Open(f.t.Context(), fs.Config{KV: client})
	require.NoError(f.t, err)
	defer fileSystem.Close()
	f.writeFile(fileSystem, fs.RootInode, "new", 1000)
	f.waitUntilReplicated()
}

func TestRecoveryOfRangesWhoseReplicasAllLackRows(t *testing.T) {
	runWithConfig(t, testcluster.Config{RunsPlacement: true}, func(_ *testing.T, f *fixture) {
		f.putKey(f.NewClient(), testGroup, "kept")
		time.Sleep(time.Second)
		f.loseRows(fs.RootInode, 0, 1, 2)
		f.restartAndRequireUsableFilesystem(true)
		f.assertKey(f.NewClient(), testGroup, "kept")
	})
}

func TestRecoveryOfRangeWhoseOnlyCompleteReplicaCannotCatchUp(t *testing.T) {
	runWithConfig(t, testcluster.Config{RunsPlacement: true}, func(_ *testing.T, f *fixture) {
		client := f.NewClient()
		f.putKey(client, testGroup, "old")
		time.Sleep(time.Second)
		lastIndex := f.GetStore(2).GetHost().FindReplica(testGroup).GetPosition().LastIndex
		f.StopNode(2)
		f.WaitUntil("the logs are truncated beyond node 2", func() bool {
			f.putKey(client, testGroup+1, strings.Repeat("new", 20_000))
			return f.GetStore(0).GetHost().FindReplica(testGroup).GetPosition().TruncatedIndex > lastIndex+10
		})
		f.loseRows(testGroup, 0, 1)
		f.restartAndRequireUsableFilesystem(true)
		f.assertKey(f.NewClient(), testGroup, "old")
	})
}

func TestRangeWithOneCurrentAndCompleteReplicaNeedsNoRecovery(t *testing.T) {
	runWithConfig(t, testcluster.Config{RunsPlacement: true}, func(_ *testing.T, f *fixture) {
		f.putKey(f.NewClient(), testGroup, "kept")
		time.Sleep(time.Second)
		f.loseRows(testGroup, 0, 1)
		f.restartAndRequireUsableFilesystem(false)
		f.assertKey(f.NewClient(), testGroup, "kept")
	})
}
