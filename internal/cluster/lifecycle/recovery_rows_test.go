package lifecycle_test

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/fsck"
	"github.com/nereidfs/nereid/internal/fs/quota"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/replication/raftlog"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// fileFixture changes the files of the root directory, which are in the range of testGroup.
type fileFixture struct {
	*fixture
	fileSystem *fs.FileSystem
}

func runWithFileSystem(t *testing.T, test func(*testing.T, *fileFixture)) {
	runWithConfig(t, testcluster.Config{RunsPlacement: true, RunsMaintenance: true}, func(t *testing.T, f *fixture) {
		files := &fileFixture{fixture: f}
		files.openFileSystem()
		defer func() { files.fileSystem.Close() }()
		test(t, files)
	})
}

func (f *fileFixture) openFileSystem() {
	fileSystem, err := fs.Open(f.t.Context(), fs.Config{KV: f.NewClient()})
	require.NoError(f.t, err)
	f.fileSystem = fileSystem
}

// recoverCluster does not run fsck, because jobs resume before it.
func (f *fileFixture) recoverCluster() {
	f.restartStoppedNodes()
	require.NotEmpty(f.t, f.recoverInSteps())
	f.waitUntilReplicated()
	f.fileSystem.Close()
	f.openFileSystem()
}

func (f *fileFixture) writeBytes(name string, offset int64, data string) uint64 {
	file, _, err := f.fileSystem.OpenPath(f.t.Context(), superuser, "/"+name, syscall.O_RDWR|syscall.O_CREAT, 0o644)
	require.NoError(f.t, err)
	require.NoError(f.t, file.Write(f.t.Context(), superuser, strings.NewReader(data), offset, int64(len(data))))
	require.NoError(f.t, file.Close(f.t.Context()))
	return file.GetInode()
}

func (f *fileFixture) truncateFile(inode uint64, size int64) {
	_, err := f.fileSystem.SetAttributes(f.t.Context(), superuser, inode, fs.AttributeChanges{Size: &size})
	require.NoError(f.t, err)
}

func (f *fileFixture) readBytes(name string, offset int64, length int) (string, error) {
	file, _, err := f.fileSystem.OpenPath(f.t.Context(), superuser, "/"+name, syscall.O_RDONLY, 0)
	require.NoError(f.t, err)
	defer file.Close(f.t.Context())
	data := make([]byte, length)
	count, err := file.ReadAt(f.t.Context(), data, offset)
	return string(data[:count]), err
}

func (f *fileFixture) requireBytes(name string, offset int64, expected string) {
	data, err := f.readBytes(name, offset, len(expected))
	require.NoError(f.t, err)
	require.Equal(f.t, expected, data)
}

func (f *fileFixture) requireLostByte(name string, offset int64) {
	_, err := f.readBytes(name, offset, 1)
	require.ErrorIs(f.t, err, kvclient.ErrBytesMissing, "offset %d of %s", offset, name)
}

func (f *fileFixture) listDamagedPaths() (paths []string) {
	report, err := fsck.Check(f.t.Context(), fsck.Config{KV: f.NewClient()})
	require.NoError(f.t, err)
	for _, problem := range report.Problems {
		paths = append(paths, problem.Path)
	}
	return paths
}

// saveRows returns a function that writes the current rows of span back to every node, as the loss of a later table does.
func (f *fixture) saveRows(span engine.Span) (restoreRows func()) {
	time.Sleep(time.Second)
	rows := map[string][]byte{}
	require.NoError(f.t, raftlog.ScanRows(f.GetNode(0).GetEngine(), span.Start, span.End, func(key, value []byte) (bool, error) {
		rows[string(key)] = bytes.Clone(value)
		return true, nil
	}))
	require.NotEmpty(f.t, rows)
	return func() {
		for key, value := range rows {
			f.editEngines(func(batch *engine.Batch) error { return batch.Set([]byte(key), value) })
		}
	}
}

func (f *fixture) editEngines(edit func(*engine.Batch) error) {
	time.Sleep(time.Second)
	for index := range f.CountNodes() {
		require.NoError(f.t, f.GetNode(index).GetEngine().WriteBatch(engine.Sync, edit))
	}
}

func getExtentSpan(inode uint64) engine.Span {
	return engine.GetPrefixSpan(engine.EncodeKey(engine.TableLatest, inode, wire.ExtentPrefix(schema.StatKey())))
}

func (f *fixture) deleteExtent(inode uint64, endOffset int64) {
	for _, kind := range []byte("is") {
		f.editEngines(func(batch *engine.Batch) error {
			return batch.Delete(wire.AppendOffset(append(getExtentSpan(inode).Start, kind), endOffset))
		})
	}
}

func TestBytesOfALostExtentAreUnreadable(t *testing.T) {
	runWithFileSystem(t, func(t *testing.T, f *fileFixture) {
		const largeSize = 1 << 20
		f.deleteExtent(f.writeBytes("large", 0, strings.Repeat("x", largeSize)), largeSize)

		f.truncateFile(f.writeBytes("intact", 100, "kept"), 1000)

		f.truncateFile(f.writeBytes("sparse", 100, "kept"), 1<<60)
		f.deleteExtent(f.writeBytes("sparse", 0, "lost"), 4)

		restoreExtent := f.saveRows(getExtentSpan(f.writeBytes("overwritten", 0, "old old old")))
		inode := f.writeBytes("overwritten", 4, "new")
		f.deleteExtent(inode, 4)
		restoreExtent()

		headerKey := engine.EncodeKey(engine.TableLatest, f.writeBytes("appended", 0, "old"), schema.StatKey())
		restoreHeader := f.saveRows(engine.Span{Start: headerKey, End: slices.Concat(headerKey, []byte{0})})
		f.writeBytes("appended", 3, "lost")
		f.deleteExtent(f.writeBytes("appended", 7, "new"), 7)
		restoreHeader()

		f.loseSpan(getExtentSpan(testGroup).Start, getExtentSpan(testGroup).End, 0, 1, 2)
		f.recoverCluster()
		f.requireLostByte("large", 0)
		f.requireLostByte("large", largeSize-1)
		f.requireBytes("intact", 99, "\x00kept\x00")
		f.requireLostByte("sparse", 3)
		f.requireBytes("sparse", 100, "kept")
		f.requireLostByte("overwritten", 0)
		f.requireBytes("overwritten", 4, "new")
		f.requireLostByte("appended", 3)
		f.requireBytes("appended", 7, "new")
		// The lost rows have also falsified the usage counters. This is the only part of a repair that the test runs.
		require.NoError(t, quota.CorrectUsage(t.Context(), f.NewClient(), 1))
		require.ElementsMatch(t, []string{"/large", "/sparse", "/overwritten", "/appended"}, f.listDamagedPaths())

		f.writeBytes("appended", 3, "same")
		f.requireBytes("appended", 0, "oldsamenew")
		for _, name := range []string{"large", "sparse", "overwritten"} {
			require.NoError(t, f.fileSystem.Unlink(t.Context(), superuser, fs.RootInode, name))
		}
		f.WaitUntil("only the epoch key is marked", func() bool { return f.countMarks() == 1 })
		require.Empty(t, f.listDamagedPaths())
	})
}

func TestRecoveryMergesReplicasThatHaveLostDifferentRows(t *testing.T) {
	runWithConfig(t, testcluster.Config{RunsPlacement: true}, func(t *testing.T, f *fixture) {
		// Each node loses several pages of rows, and one deletion.
		const groupsPerNode = 40
		client := f.NewClient()
		getData := func(index uint64) string { return strconv.FormatUint(index, 10) + strings.Repeat("x", 60_000) }
		for index := range uint64(3 * groupsPerNode) {
			f.putKey(client, testGroup+index, getData(index))
		}
		time.Sleep(time.Second)
		for index := range 3 {
			f.IsolateNode(index)
		}
		for index := range 3 {
			firstGroup := testGroup + uint64(index)*groupsPerNode
			start, end := engine.GetGroupSpan(engine.TableLatest, firstGroup, firstGroup+groupsPerNode-1)
			undeletedKey := engine.EncodeKey(engine.TableLatest, firstGroup, []byte("deleted"))
			require.NoError(t, f.GetNode(index).GetEngine().WriteBatch(engine.Sync, func(batch *engine.Batch) error {
				require.NoError(t, batch.Set(slices.Concat([]byte("Ex"), make([]byte, 16), start), slices.Concat(undeletedKey, []byte{0})))
				return raftlog.WriteMessage(batch, undeletedKey, &wire.Value{Timestamp: 2})
			}))
			f.loseSpan(slices.Concat(undeletedKey, []byte{0}), end, index)
		}
		f.restartAndRequireUsableFilesystem(true)
		client = f.NewClient()
		for index := range uint64(3 * groupsPerNode) {
			value, err := client.Get(t.Context(), testGroup+index, []byte("deleted"))
			require.NoError(t, err)
			require.Nil(t, value)
			f.assertKey(client, testGroup+index, getData(index))
		}
	})
}

func TestRecoveryDoesNotUndeleteRowsFromAnOutdatedReplica(t *testing.T) {
	runWithFileSystem(t, func(t *testing.T, f *fileFixture) {
		f.putKey(f.NewClient(), testGroup+2, "deleted")
		inode, unchanged := f.writeBytes("old", 0, "old"), f.writeBytes("unchanged", 0, "kept")
		f.outdateReplica(func() {
			f.truncateFile(inode, 0)
			f.writeBytes("old", 3, "new")
			_, err := f.fileSystem.Rename(t.Context(), superuser, fs.RootInode, "old", fs.RootInode, "new", 0)
			require.NoError(t, err)
			_, err = f.NewClient().CommitIdempotent(t.Context(), kvclient.Delete(testGroup+2, []byte("key")))
			require.NoError(t, err)
		})
		// The bounds of the lost table include both files, but it held only the unchanged one.
		start, end := engine.GetGroupSpan(engine.TableLatest, fs.RootInode, testGroup)
		for index := range 2 {
			require.NoError(t, f.GetNode(index).GetEngine().WriteBatch(engine.Sync, func(batch *engine.Batch) error {
				return batch.Set(slices.Concat([]byte("Ex"), make([]byte, 16), start), end)
			}))
		}
		start, end = engine.GetGroupSpan(engine.TableLatest, unchanged, unchanged)
		f.loseSpan(start, end, 0, 1)
		f.recoverCluster()
		f.requireBytes("unchanged", 0, "kept")
		f.requireBytes("new", 0, "\x00\x00\x00new")
		_, err := f.fileSystem.Lookup(t.Context(), superuser, fs.RootInode, "old")
		require.ErrorIs(t, err, syscall.ENOENT)
		f.assertKey(f.NewClient(), testGroup+2, "")
		require.Empty(t, f.listDamagedPaths())
	})
}

func TestRecoveryKeepsWriteThatIncompleteSurvivorHasNotApplied(t *testing.T) {
	runWithConfig(t, testcluster.Config{}, func(t *testing.T, f *fixture) {
		data := strings.Repeat("x", 60_000)
		f.TransferLeadership(testGroup, 1)
		f.CrashNode(2)
		f.putKey(f.NewClient(), testGroup, data)
		f.CrashNode(1)
		replica := f.GetStore(0).GetHost().FindReplica(testGroup)
		require.Less(t, replica.GetStatus().AppliedIndex, replica.GetPosition().LastIndex)
		f.loseRows(fs.RootInode, 0)
		f.RestartNode(0)
		f.recoverInSteps(1, 2)
		f.CrashNode(0)
		f.RestartNode(0)
		value, err := f.NewClient().Get(t.Context(), testGroup, []byte("key"))
		require.NoError(t, err)
		require.Len(t, value.GetData(), len(data))
	})
}

func TestRecoveryKeepsChunkWhoseRowsEveryReplicaHasLost(t *testing.T) {
	runWithFileSystem(t, func(_ *testing.T, f *fileFixture) {
		f.writeBytes("file", 0, strings.Repeat("kept", 50_000))
		time.Sleep(5 * time.Second)
		f.editEngines(func(batch *engine.Batch) error {
			start, end := engine.GetGroupSpan(engine.TableReference, wire.FirstDataGroup, math.MaxUint64)
			return errors.Join(batch.DeleteRange(start, end), batch.Set(slices.Concat([]byte("Ex"), make([]byte, 16), start), end))
		})
		start, end := engine.GetGroupSpan(engine.TableLatest, wire.FirstDataGroup, math.MaxUint64)
		f.loseSpan(start, end, 0, 1, 2)
		f.recoverCluster()
		f.requireBytes("file", 0, "kept")
		require.Empty(f.t, f.listDamagedPaths())
	})
}
