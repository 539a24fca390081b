package fsck_test

import (
	"bytes"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/fsck"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// repairDamage commits operations, and returns the report after one repair.
func (f *fixture) repairDamage(operations ...*wire.Operation) *fsck.Report {
	_, err := f.kv.Commit(f.t.Context(), &wire.Transaction{AnchorGroup: operations[0].Group, Operations: operations})
	require.NoError(f.t, err)
	require.NoError(f.t, fsck.Repair(f.t.Context(), f.kv, func(string) {}))
	return f.runCheck()
}

// waitForConfirmedChunks returns the number of chunks of the large file.
func (f *fixture) waitForConfirmedChunks() int64 {
	f.cluster.WaitUntil("the chunks are unmarked", func() bool { return f.runCheck().Chunks.Count > 0 })
	time.Sleep(10 * time.Second)
	return f.runCheck().Chunks.Count
}

func TestRepairLeavesACleanTreeWithEveryInode(t *testing.T) {
	for name, buildDamage := range map[string]func(f *fixture) []*wire.Operation{
		"cycle": func(f *fixture) []*wire.Operation {
			return []*wire.Operation{
				kvclient.Delete(fs.RootInode, schema.EntryKey("outer")), addToStat(fs.RootInode, schema.StatFieldEntryCount, -1),
				putEntry(f.inner, "outer", f.outer, syscall.S_IFDIR), setParent(f.outer, f.inner), addToStat(f.inner, schema.StatFieldEntryCount, 1),
			}
		},
		"lost entry": func(f *fixture) []*wire.Operation {
			return []*wire.Operation{kvclient.Delete(f.outer, schema.EntryKey("inner"))}
		},
		"lost access key of a file": func(f *fixture) []*wire.Operation {
			return []*wire.Operation{kvclient.Delete(f.large, schema.AccessKey())}
		},
		"lost keys of a directory": func(f *fixture) []*wire.Operation {
			return []*wire.Operation{kvclient.Delete(f.outer, schema.AccessKey()), kvclient.Delete(f.outer, schema.StatKey())}
		},
		"lost keys of the root": func(*fixture) []*wire.Operation {
			return []*wire.Operation{kvclient.Delete(fs.RootInode, schema.AccessKey()), kvclient.Delete(fs.RootInode, schema.StatKey())}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, testcluster.Config{RunsMaintenance: true}, func(t *testing.T, f *fixture) {
				chunkCount := f.waitForConfirmedChunks()
				report := f.repairDamage(buildDamage(f)...)
				require.Empty(t, report.Problems)
				require.EqualValues(t, largeFileSize, report.VerifiedBytes)
				require.Equal(t, chunkCount, report.Chunks.Count)
				for _, inode := range []uint64{f.outer, f.inner, f.large, f.small} {
					_, err := f.fileSystem.GetAttributes(t.Context(), inode)
					require.NoError(t, err)
				}
			})
		})
	}
}

func TestFileWithoutAStatKeyIsReportedUntilItIsDeleted(t *testing.T) {
	runWithFixture(t, testcluster.Config{RunsMaintenance: true}, func(t *testing.T, f *fixture) {
		f.waitForConfirmedChunks()
		report := f.repairDamage(kvclient.Delete(f.large, schema.StatKey()))
		require.Len(t, report.Problems, 1)
		require.Equal(t, fsck.KindWrongHeader, report.Problems[0].Kind)
		require.EqualValues(t, largeFileSize, report.VerifiedBytes)

		parent, name, err := f.fileSystem.ResolveParent(t.Context(), superuser, report.Problems[0].Path)
		require.NoError(t, err)
		require.NoError(t, f.fileSystem.Unlink(t.Context(), superuser, parent, name))
		f.cluster.WaitUntil("the file and its chunks are gone", func() bool {
			report = f.runCheck()
			return report.ProblemCount == 0 && report.Chunks.Count == 0
		})
	})
}

func TestRepairFreesOnlyTheChunksOfALostInode(t *testing.T) {
	runWithFixture(t, testcluster.Config{RunsMaintenance: true}, func(t *testing.T, f *fixture) {
		chunkCount := f.waitForConfirmedChunks()
		_, err := f.writeFile(fs.RootInode, "kept", largeFileSize)
		require.NoError(t, err)
		require.Equal(t, 2*chunkCount, f.waitForConfirmedChunks())

		report := f.repairDamage(kvclient.Delete(f.large, schema.AccessKey()), kvclient.Delete(f.large, schema.StatKey()), kvclient.Delete(f.large, f.findExtentKey(f.large)))
		require.Empty(t, report.Problems)
		require.Equal(t, chunkCount, report.Chunks.Count)
		require.EqualValues(t, largeFileSize, report.VerifiedBytes)
	})
}

func TestRepairFreesTheChunksOfALostInodeWithARemainingRow(t *testing.T) {
	runWithFixture(t, testcluster.Config{RunsMaintenance: true}, func(t *testing.T, f *fixture) {
		f.waitForConfirmedChunks()
		report := f.repairDamage(kvclient.Delete(f.large, schema.AccessKey()), kvclient.Delete(f.large, schema.StatKey()),
			kvclient.Delete(f.large, f.findExtentKey(f.large)), kvclient.Put(f.large, schema.XattrKey("user.name"), &wire.Value{}))
		require.Zero(t, report.Chunks.Count)
	})
}

func (f *fixture) writeToLargeFile(offset, length int64) {
	store := content.New(content.Config{KV: f.kv})
	defer store.Close()
	_, err := store.NewWriter(f.large).Write(f.t.Context(), content.WriteRequest{Data: bytes.NewReader(make([]byte, length)), Offset: offset, Length: length})
	require.NoError(f.t, err)
}

func TestRepairFreesOnlyTheChunksOfALostWrite(t *testing.T) {
	runWithFixture(t, testcluster.Config{RunsMaintenance: true}, func(t *testing.T, f *fixture) {
		chunkCount, header := f.waitForConfirmedChunks(), f.findRow(f.large, schema.StatKey()).Value
		f.writeToLargeFile(largeFileSize, largeFileSize)
		require.Equal(t, 2*chunkCount, f.waitForConfirmedChunks())

		lostExtentKey := f.findRow(f.large, append(f.findExtentKey(f.large), 0)).Key
		report := f.repairDamage(kvclient.Delete(f.large, lostExtentKey), kvclient.Put(f.large, schema.StatKey(), &wire.Value{Fields: header.Fields}))
		require.Empty(t, report.Problems)
		require.Equal(t, chunkCount, report.Chunks.Count)
		require.EqualValues(t, largeFileSize, report.VerifiedBytes)
	})
}

func TestRepairKeepsPartlyOverwrittenChunksAndThoseOfALongRead(t *testing.T) {
	runWithFixture(t, testcluster.Config{RunsMaintenance: true}, func(t *testing.T, f *fixture) {
		requireNoRepair := func() {
			f.waitForConfirmedChunks()
			require.NoError(t, fsck.Repair(t.Context(), f.kv, func(description string) { t.Error(description) }))
		}
		f.writeToLargeFile(largeFileSize/2-100_000, 200_000)
		requireNoRepair()

		store := content.New(content.Config{KV: f.kv})
		defer store.Close()
		view, err := store.NewReader(f.large).OpenView(t.Context(), 0, largeFileSize)
		require.NoError(t, err)
		defer view.Close()
		f.writeToLargeFile(0, largeFileSize)
		requireNoRepair()
		_, err = view.ReadAt(t.Context(), make([]byte, largeFileSize), 0)
		require.NoError(t, err)
	})
}

func TestRepairReportsNoChunkThatMaintenanceFreesMeanwhile(t *testing.T) {
	runWithFixture(t, testcluster.Config{RunsMaintenance: true}, func(t *testing.T, f *fixture) {
		chunkCount := f.waitForConfirmedChunks()
		f.writeToLargeFile(0, largeFileSize)
		// The repairs overlap, so that one of them has a snapshot from just before the deletion.
		f.cluster.Network.SetLatency(50*time.Millisecond, 0)
		var repairs sync.WaitGroup
		for range 100 {
			repairs.Go(func() {
				assert.NoError(t, fsck.Repair(t.Context(), f.kv, func(description string) { t.Error(description) }))
			})
			time.Sleep(250 * time.Millisecond)
		}
		repairs.Wait()
		require.Equal(t, chunkCount, f.waitForConfirmedChunks())
	})
}

func TestLostBytesAreReportedAtOnceAndOncePerFile(t *testing.T) {
	runWithFixture(t, testcluster.Config{}, func(t *testing.T, f *fixture) {
		_, err := f.writeFile(fs.RootInode, "long", 3*schema.ChunkSize)
		require.NoError(t, err)
		time.Sleep(time.Second)
		f.corruptPayloads(0, 1, 2)
		startTime := time.Now()
		require.Len(t, f.runCheck().Problems, 2)
		require.Less(t, time.Since(startTime), time.Second)
	})
}

func TestRepairFreesOnlyTheOrphansOfLostSessions(t *testing.T) {
	runWithFixture(t, testcluster.Config{RunsMaintenance: true}, func(t *testing.T, f *fixture) {
		const lostSessionID = 1
		file, _, err := f.fileSystem.Create(t.Context(), superuser, fs.RootInode, "open", syscall.O_RDWR, 0o644)
		require.NoError(t, err)
		require.NoError(t, f.fileSystem.Unlink(t.Context(), superuser, fs.RootInode, "open"))
		getValue := func(inode uint64, key []byte) *wire.Value {
			value, err := f.kv.Get(t.Context(), inode, key)
			require.NoError(t, err)
			return value
		}
		f.cluster.WaitUntil("the open orphan is passed", func() bool {
			return getValue(file.GetInode(), schema.OrphanKey()).GetField(schema.OrphanFieldIsPassed) == 1
		})

		// This is the state of a pinned orphan after a recovery has created the system range empty.
		require.NoError(t, f.fileSystem.Unlink(t.Context(), superuser, fs.RootInode, "small"))
		report := f.repairDamage(
			kvclient.Put(f.small, schema.PinKey(lostSessionID), &wire.Value{}),
			kvclient.Update(f.small, schema.OrphanKey(), kvclient.SetField(schema.OrphanFieldIsPassed, 1)).WithoutMark())
		assert.Empty(t, report.Problems)
		f.cluster.WaitUntil("the orphan of the lost session is deleted", func() bool { return getValue(f.small, schema.StatKey()) == nil })
		assert.NotNil(t, getValue(file.GetInode(), schema.StatKey()))
		require.NoError(t, file.Close(t.Context()))
	})
}
