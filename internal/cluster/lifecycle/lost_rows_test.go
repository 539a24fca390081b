package lifecycle_test

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/cluster/monitor"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/fsck"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// loseRows stops the nodes, with what engine.Repair leaves of a lost table that had the values of the groups up to lastGroup.
func (f *fixture) loseRows(lastGroup uint64, indexes ...int) {
	start, end := engine.GetGroupSpan(engine.TableLatest, 0, lastGroup)
	f.loseSpan(start, end, indexes...)
}

func (f *fixture) loseSpan(start, end []byte, indexes ...int) {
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

func (f *fixture) restartStoppedNodes() {
	for index := range f.CountNodes() {
		if f.GetNode(index) == nil {
			f.RestartNode(index)
		}
	}
}

func (f *fixture) restartAndRequireUsableFilesystem(expectsSteps bool) {
	f.restartStoppedNodes()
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

// outdateReplica stops node 2, calls write, and writes the group after testGroup until node 2 cannot catch up from a log.
func (f *fixture) outdateReplica(write func()) {
	client := f.NewClient()
	time.Sleep(time.Second)
	lastIndex := f.GetStore(2).GetHost().FindReplica(testGroup).GetPosition().LastIndex
	f.StopNode(2)
	write()
	f.WaitUntil("the logs are truncated beyond node 2", func() bool {
		f.putKey(client, testGroup+1, strings.Repeat("new", 20_000))
		getTruncatedIndex := func(index int) uint64 {
			return f.GetStore(index).GetHost().FindReplica(testGroup).GetPosition().TruncatedIndex
		}
		// Node 2 could catch up from either log.
		return min(getTruncatedIndex(0), getTruncatedIndex(1)) > lastIndex+10
	})
}

// recoverFromOutdatedReplica lets the nodes other than the outdated one lose the rows up to testGroup.
func (f *fixture) recoverFromOutdatedReplica() {
	f.putKey(f.NewClient(), testGroup, "old")
	f.outdateReplica(func() {})
	f.loseRows(testGroup, 0, 1)
	f.restartAndRequireUsableFilesystem(true)
}

func TestRecoveryOfRangeWhoseOnlyCompleteReplicaCannotCatchUp(t *testing.T) {
	runWithConfig(t, testcluster.Config{RunsPlacement: true}, func(_ *testing.T, f *fixture) {
		f.recoverFromOutdatedReplica()
		f.assertKey(f.NewClient(), testGroup, "old")
	})
}

func TestRecoveryKeepsTheLaterRowsOfIncompleteReplicas(t *testing.T) {
	runWithConfig(t, testcluster.Config{RunsPlacement: true}, func(t *testing.T, f *fixture) {
		f.recoverFromOutdatedReplica()
		value, err := f.NewClient().Get(t.Context(), testGroup+1, []byte("key"))
		require.NoError(t, err)
		require.NotNil(t, value, "two replicas had the row")
	})
}

func TestRecoveredRangeIsEmptyOnceItsChunksAreDeleted(t *testing.T) {
	runWithConfig(t, testcluster.Config{}, func(t *testing.T, f *fixture) {
		const chunkLength = 5000
		key, data := wire.AppendOffset([]byte("chunk"), chunkLength), buffer.Allocate(chunkLength)
		defer data.Release()
		require.NoError(t, f.StartClient().Chunks.CommitPayload(t.Context(), kvclient.Put(wire.FirstDataGroup, key, &wire.Value{}).WithGuards(kvclient.IsAbsent()).WithMark(), data))
		time.Sleep(time.Second)
		f.CrashNode(1, 2)
		f.recoverInSteps(1, 2)
		_, err := f.NewClient().CommitIdempotent(t.Context(), kvclient.Delete(wire.FirstDataGroup, key))
		require.NoError(t, err)
		f.WaitUntil("the data ranges have no size", func() bool {
			return !slices.ContainsFunc(f.GetStatus().Ranges, func(r monitor.RangeStatus) bool { return r.Space == "data" && r.SizeBytes != 0 })
		})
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

func TestRecoveryKeepsChunksThatOnlyDiscardedReplicasName(t *testing.T) {
	runWithConfig(t, testcluster.Config{RunsPlacement: true}, func(t *testing.T, f *fixture) {
		const chunkLength = 5000
		client, prefix := f.StartClient().Chunks, []byte("chunk")
		getContent := func(index uint64) []byte { return bytes.Repeat([]byte{byte(index + 1)}, chunkLength) }
		for index := range uint64(3) {
			data := buffer.Allocate(chunkLength)
			copy(data.Bytes(), getContent(index))
			put := kvclient.Put(wire.FirstDataGroup+index, wire.AppendOffset(prefix, chunkLength), &wire.Value{}).WithGuards(kvclient.IsAbsent())
			require.NoError(t, client.CommitPayload(t.Context(), put, data))
			data.Release()
		}
		time.Sleep(5 * time.Second)
		// Each node loses both rows of another chunk.
		for index := range 3 {
			group := wire.FirstDataGroup + uint64(index)
			require.NoError(t, f.GetNode(index).GetEngine().WriteBatch(engine.Sync, func(batch *engine.Batch) error {
				start, end := engine.GetGroupSpan(engine.TableReference, group, group)
				return cmp.Or(batch.DeleteRange(start, end), batch.Set(slices.Concat([]byte("Ex"), make([]byte, 16), start), end))
			}))
			start, end := engine.GetGroupSpan(engine.TableLatest, group, group)
			f.loseSpan(start, end, index)
		}
		f.restartAndRequireUsableFilesystem(true)
		time.Sleep(2 * time.Minute)
		for index := range uint64(3) {
			data, err := f.StartClient().Chunks.ReadBytes(t.Context(), wire.FirstDataGroup+index, prefix, 0, chunkLength)
			require.NoError(t, err)
			require.Equal(t, getContent(index), data.Bytes())
			data.Release()
		}
	})
}
