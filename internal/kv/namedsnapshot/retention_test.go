package namedsnapshot_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// The counters are in the first and the last metadata range.
var (
	counterGroups = []uint64{wire.FirstMetadataGroup + 1<<40, wire.FirstDataGroup - 1<<40}
	counterKey    = []byte("k")
)

func buildIncrement(group uint64) *wire.Operation {
	return kvclient.Update(group, counterKey, kvclient.AddToField(0, 1))
}

func (f *fixture) readCounter(snapshot *wire.NamedSnapshot, group uint64) int64 {
	f.t.Helper()
	results, err := f.readAtSnapshot(snapshot, kvclient.ReadKey(group, counterKey))
	require.NoError(f.t, err)
	return results[0].Value.GetField(0)
}

func TestBusyKeyKeepsOneVersionPerSnapshot(t *testing.T) {
	runWithFixture(t, testcluster.Config{}, func(t *testing.T, f *fixture) {
		group := counterGroups[1]
		var snapshots []*wire.NamedSnapshot
		hold, err := f.kv.Hold(t.Context(), group, group)
		require.NoError(t, err)
		for index := range 4 {
			snapshots = append(snapshots, f.createSnapshot(fmt.Sprint(index)))
			for range 20 {
				f.commit(buildIncrement(group))
			}
		}
		hold.ReleaseAndWait()
		f.WaitUntil("the versions of the hold are collected", func() bool { return f.countRows(engine.TableHistory) == 3 })
		f.commit(buildIncrement(group))
		require.Equal(t, 3, f.countRows(engine.TableHistory))

		f.deleteSnapshot("2")
		f.WaitUntil("the version of the deleted snapshot is collected", func() bool { return f.countRows(engine.TableHistory) == 2 })
		for _, index := range []int{0, 1, 3} {
			require.EqualValues(t, 20*index, f.readCounter(snapshots[index], group))
			f.deleteSnapshot(snapshots[index].Name)
		}
		f.waitUntilSpaceReturns(0)
		require.Zero(t, f.getRangeState(group).HistoryBytes)
	})
}

func TestReadsNeedAListedTimestamp(t *testing.T) {
	runWithFixture(t, testcluster.Config{}, func(t *testing.T, f *fixture) {
		deleted, kept, read := f.createSnapshot("deleted"), f.createSnapshot("kept"), kvclient.ReadKey(counterGroups[0], counterKey)
		f.deleteSnapshot("deleted")
		for _, timestamp := range []int64{deleted.Timestamp, kept.Timestamp - 1, kept.Timestamp + 1, kept.Timestamp + int64(time.Hour)} {
			_, err := f.readAtSnapshot(&wire.NamedSnapshot{Timestamp: timestamp}, read)
			require.ErrorIs(t, err, kvclient.ErrNamedSnapshotDeleted)
		}
		hashScan := &wire.Read{Group: fs.RootInode, Key: []byte("d"), Selection: &wire.Read_KeyHashScan{KeyHashScan: &wire.KeyHashScan{KeyLimit: 1}}}
		for _, invalid := range []*wire.Read{hashScan, kvclient.ReadKey(wire.FirstDataGroup, counterKey)} {
			_, err := f.readAtSnapshot(kept, invalid)
			require.ErrorIs(t, err, kvclient.ErrInvalidRequest)
		}
		_, err := f.readAtSnapshot(&wire.NamedSnapshot{}, read)
		require.ErrorIs(t, err, kvclient.ErrInvalidRequest)
	})
}

func TestChunkLastsUntilItsLastSnapshotIsDeleted(t *testing.T) {
	runWithFixture(t, testcluster.Config{}, func(t *testing.T, f *fixture) {
		inBoth := f.createFile("both", stagedLength)
		older := f.createSnapshot("older")
		inNewer := f.createFile("newer", stagedLength+1)
		newer := f.createSnapshot("newer")
		for _, file := range []*testFile{inBoth, inNewer, f.createFile("neither", stagedLength)} {
			file.closeAndUnlink()
		}
		f.waitForRetainedRecords(2)
		require.Len(t, f.listChunks(), 2)
		f.requireContent(newer, inNewer.GetInode(), inNewer.expected)
		f.WaitUntil("the catalog has the retained bytes", func() bool { return f.readCatalog().FindSnapshot("newer").RetainedBytes == 2*stagedLength+1 })
		require.Greater(t, f.readCatalog().RetainedBytes, int64(2*stagedLength+1), "the total includes the superseded versions")

		// It follows the first versions of the garbage records, and precedes their next ones.
		f.createSnapshot("empty")
		f.deleteSnapshot("newer")
		f.waitForRetainedRecords(1)
		require.Len(t, f.listChunks(), 1)
		f.requireContent(older, inBoth.GetInode(), inBoth.expected)
		f.WaitUntil("the older snapshot has the retained bytes", func() bool { return f.readCatalog().FindSnapshot("older").RetainedBytes == stagedLength })

		f.deleteSnapshot("older")
		f.waitForRetainedRecords(0)
		require.Empty(t, f.listChunks())
		f.deleteSnapshot("empty")
		f.waitUntilSpaceReturns(0)
	})
}

func TestChunkWhoseKeyARecoveryHasWrittenAgainIsRetained(t *testing.T) {
	runWithFixture(t, testcluster.Config{}, func(t *testing.T, f *fixture) {
		file := f.createFile("file", stagedLength)
		snapshot := f.createSnapshot("snapshot")
		f.WaitUntil("the chunk is confirmed", func() bool { return !f.listChunks()[0].Value.IsMarked })
		chunk := f.listChunks()[0]
		f.commit(kvclient.Put(chunk.Group, chunk.Key, &wire.Value{Payload: chunk.Value.Payload}))
		file.closeAndUnlink()
		f.waitForRetainedRecords(1)
		require.Greater(t, f.listChunks()[0].Value.Timestamp, snapshot.Timestamp)
	})
}

func TestRangeWithOnlySupersededVersionsSplits(t *testing.T) {
	const splitBytes, groupCount = 1 << 20, 40
	config := testcluster.Config{ConfigureNode: func(_ int, config *node.Config) { config.SplitBytes = splitBytes }}
	runWithFixture(t, config, func(t *testing.T, f *fixture) {
		var snapshots []*wire.NamedSnapshot
		for index := range uint64(groupCount) {
			f.commit(kvclient.Put(counterGroups[1]+index, counterKey, &wire.Value{Fields: []int64{1}, Data: make([]byte, splitBytes/10)}))
			snapshots = append(snapshots, f.createSnapshot(fmt.Sprint(index)))
			f.commit(kvclient.Delete(counterGroups[1]+index, counterKey))
		}
		for index, snapshot := range snapshots {
			group := counterGroups[1] + uint64(index)
			f.WaitUntil("the range has split and is measured", func() bool {
				state := f.getRangeState(group)
				return !state.IsSizeEstimated && splitBytes/10 <= state.HistoryBytes && state.HistoryBytes == state.SizeBytes && state.SizeBytes <= splitBytes*5/4
			})
			require.EqualValues(t, 1, f.readCounter(snapshot, group))
		}
	})
}

func TestRaftSnapshotCarriesVersionsAndTheRetainedIndex(t *testing.T) {
	runWithFixture(t, testcluster.Config{}, func(_ *testing.T, f *fixture) {
		file := f.createFile("file", stagedLength)
		snapshot, inode := f.createSnapshot("snapshot"), file.GetInode()
		file.closeAndUnlink()
		f.waitForRetainedRecords(1)
		newIndex := f.AddNode()
		f.MoveReplica(inode, 0, newIndex)
		f.TransferLeadership(inode, newIndex)
		f.requireContent(snapshot, inode, file.expected)
		f.deleteSnapshot("snapshot")
		f.waitUntilSpaceReturns(0)
	})
}

func TestRandomChangesLeaveEverySnapshotIntact(t *testing.T) {
	runWithFixture(t, testcluster.Config{NodeCount: 6, MetadataRangeCount: 4, CodedRangeCount: 2}, func(t *testing.T, f *fixture) {
		random := rand.New(rand.NewPCG(1, 1))
		for index := range f.CountNodes() {
			f.GetClock(index).StepWall(time.Duration(random.IntN(900)) * time.Millisecond)
		}
		files := []*testFile{f.createFile("0", 1), f.createFile("1", 1), f.createFile("2", 1)}
		var snapshots []*wire.NamedSnapshot
		expectedContents := map[string]map[uint64][]byte{}
		verifyAndDelete := func(index int) {
			for inode, expected := range expectedContents[snapshots[index].Name] {
				f.requireContent(snapshots[index], inode, expected)
			}
			f.deleteSnapshot(snapshots[index].Name)
			snapshots = slices.Delete(snapshots, index, index+1)
		}
		for step := range 120 {
			index := random.IntN(len(files))
			switch file := files[index]; random.IntN(9) {
			case 0, 1:
				file.writeAt(random.IntN(1<<20), stagedLength+random.IntN(3<<19))
			case 2:
				for range 12 {
					file.writeAt(random.IntN(2<<20), 1+random.IntN(60_000))
				}
			case 3:
				file.expected = file.expected[:random.IntN(len(file.expected)+1)]
				_, err := f.fileSystem.SetAttributes(t.Context(), superuser, file.GetInode(), fs.AttributeChanges{Size: new(int64(len(file.expected))), File: file.File})
				require.NoError(t, err)
			case 4:
				file.closeAndUnlink()
				files[index] = f.createFile(file.name, 1)
				f.SplitRange(files[index].GetInode())
			case 5:
				name := fmt.Sprint(step)
				snapshots, expectedContents[name] = append(snapshots, f.createSnapshot(name)), map[uint64][]byte{}
				for _, file := range files {
					expectedContents[name][file.GetInode()] = file.expected
				}
				if len(snapshots) > 4 {
					verifyAndDelete(random.IntN(len(snapshots)))
				}
			default:
				time.Sleep(time.Duration(random.IntN(6000)) * time.Millisecond)
			}
		}
		for _, file := range files {
			file.closeAndUnlink()
		}
		f.WaitUntil("maintenance is idle", func() bool { return f.countRows(engine.TableMark) == 0 })
		require.NotEmpty(t, f.listChunks())
		for len(snapshots) > 0 {
			verifyAndDelete(len(snapshots) - 1)
		}
		f.waitUntilSpaceReturns(0)
	})
}

func TestCollectorWaitsForACreationThatHasChosenItsTimestamp(t *testing.T) {
	runWithFixture(t, testcluster.Config{}, func(t *testing.T, f *fixture) {
		file := f.createFile("file", stagedLength)
		f.initializeCatalog()
		address, expected := f.GetNodeName(f.WaitForLeader(file.GetInode())), file.expected
		intercepted, wait := f.interceptCall(address, int64(slices.Index(attemptCalls, "persist")), 2*content.RetentionTime), f.startCreation("snapshot")
		<-intercepted
		file.writeAt(0, stagedLength)
		snapshot, err := wait()
		require.NoError(t, err)
		f.waitForRetainedRecords(1)
		f.requireContent(snapshot, file.GetInode(), expected)
	})
}
