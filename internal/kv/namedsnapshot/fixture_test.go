package namedsnapshot_test

import (
	"bytes"
	"math"
	"math/rand/v2"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/mvcc"
	"github.com/nereidfs/nereid/internal/kv/namedsnapshot"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// stagedLength is that of a write which makes one chunk.
const stagedLength = 200_000

var superuser fs.Credentials

// fixture is a cluster with maintenance, in virtual time.
type fixture struct {
	*testcluster.Cluster
	t          *testing.T
	kv         *kvclient.Client
	catalog    *namedsnapshot.Catalog
	fileSystem *fs.FileSystem
	random     *rand.ChaCha8
}

func runWithFixture(t *testing.T, config testcluster.Config, test func(*testing.T, *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		config.RunsMaintenance = true
		f := &fixture{t: t, Cluster: testcluster.Start(t, config), random: rand.NewChaCha8([32]byte{})}
		f.Network.SetLatency(100*time.Microsecond, 200*time.Microsecond)
		f.connect()
		test(t, f)
	})
}

// connect replaces the clients of the fixture.
func (f *fixture) connect() {
	f.kv = f.NewClient()
	fileSystem, err := fs.Open(f.t.Context(), fs.Config{KV: f.kv, Logger: f.GetLogger()})
	require.NoError(f.t, err)
	f.t.Cleanup(fileSystem.Close)
	f.catalog, f.fileSystem = namedsnapshot.NewCatalog(f.NewClient()), fileSystem
}

func (f *fixture) createSnapshot(name string) *wire.NamedSnapshot {
	f.t.Helper()
	snapshot, err := f.catalog.Create(f.t.Context(), name)
	require.NoError(f.t, err)
	return snapshot
}

func (f *fixture) deleteSnapshot(name string) {
	f.t.Helper()
	require.NoError(f.t, f.catalog.Delete(f.t.Context(), name))
}

func (f *fixture) readCatalog() *wire.SnapshotCatalog {
	catalog, err := f.catalog.GetStatus(f.t.Context())
	require.NoError(f.t, err)
	return catalog
}

// testFile is an open file in the root directory, with its expected content.
type testFile struct {
	*fs.File
	fixture  *fixture
	name     string
	expected []byte
}

func (f *fixture) createFile(name string, length int) *testFile {
	opened, _, err := f.fileSystem.Create(f.t.Context(), superuser, fs.RootInode, name, syscall.O_RDWR, 0o644)
	require.NoError(f.t, err)
	file := &testFile{File: opened, fixture: f, name: name}
	file.writeAt(0, length)
	return file
}

func (file *testFile) writeAt(offset, length int) {
	t := file.fixture.t
	file.expected = append(bytes.Clone(file.expected), make([]byte, max(offset+length-len(file.expected), 0))...)
	data := file.expected[offset : offset+length]
	_, _ = file.fixture.random.Read(data)
	require.NoError(t, file.Write(t.Context(), superuser, bytes.NewReader(data), int64(offset), int64(length)))
}

func (file *testFile) closeAndUnlink() {
	t := file.fixture.t
	require.NoError(t, file.Close(t.Context()))
	require.NoError(t, file.fixture.fileSystem.Unlink(t.Context(), superuser, fs.RootInode, file.name))
}

func (f *fixture) readAtSnapshot(snapshot *wire.NamedSnapshot, reads ...*wire.Read) ([]*wire.ReadResult, error) {
	return kvclient.NewNamedSnapshotReader(f.kv, snapshot.Timestamp)(f.t.Context(), reads...)
}

func (f *fixture) readContent(snapshot *wire.NamedSnapshot, inode uint64) ([]byte, error) {
	results, err := f.readAtSnapshot(snapshot, content.BuildExtentRead(inode, &wire.ExtentScan{EndOffset: content.MaxFileSize}))
	if err != nil {
		return nil, err
	}
	store := content.New(content.Config{KV: f.kv, CacheBytes: content.NoCache})
	defer store.Close()
	data := make([]byte, results[0].Value.GetField(wire.ExtentFieldLength))
	return data, store.ReadExtents(f.t.Context(), inode, results[0].Extents, data, 0)
}

func (f *fixture) requireContent(snapshot *wire.NamedSnapshot, inode uint64, expected []byte) {
	f.t.Helper()
	actual, err := f.readContent(snapshot, inode)
	require.NoError(f.t, err)
	require.True(f.t, bytes.Equal(expected, actual), "inode %#x differs in snapshot %s: %d bytes, expected %d", inode, snapshot.Name, len(actual), len(expected))
}

func (f *fixture) listChunks() (chunks []*wire.Row) {
	require.NoError(f.t, kvclient.VisitGroups(f.t.Context(), f.kv.Read, wire.FirstCodedGroup, math.MaxUint64, 1000, func(row *wire.Row) error {
		if row.Value.Payload != nil {
			chunks = append(chunks, row)
		}
		return nil
	}))
	return chunks
}

// countRows returns the highest number of rows that a running node has in table, in the metadata groups.
func (f *fixture) countRows(table engine.Table) (maxRowCount int) {
	for index := range f.CountNodes() {
		if running := f.GetNode(index); running != nil {
			rowCount := 0
			for range mvcc.NewReader(running.GetEngine(), 0).ScanEngine(engine.GetGroupSpan(table, wire.FirstMetadataGroup, wire.FirstDataGroup-1)) {
				rowCount++
			}
			maxRowCount = max(maxRowCount, rowCount)
		}
	}
	return maxRowCount
}

func (f *fixture) waitForRetainedRecords(expectedCount int) {
	f.t.Helper()
	f.WaitUntil("the garbage records have moved to the retained index", func() bool {
		return f.countRows(engine.TableRetained) == expectedCount && f.countRows(engine.TableMark) == 0
	})
}

func (f *fixture) waitUntilSpaceReturns(expectedChunkCount int) {
	f.t.Helper()
	f.WaitUntil("the space of the snapshots has returned", func() bool {
		return f.countRows(engine.TableHistory)+f.countRows(engine.TableRetained)+f.countRows(engine.TableMark) == 0 && len(f.listChunks()) == expectedChunkCount
	})
}

func (f *fixture) getRangeState(group uint64) (state *wire.RangeState) {
	f.WaitForLeader(group)
	leader, _ := f.FindLeader(group)
	require.NoError(f.t, leader.View(func(*wire.RangeDescriptor) error {
		state = leader.GetStateMachine().(interface{ GetState() *wire.RangeState }).GetState().CloneVT()
		return nil
	}))
	return state
}

func (f *fixture) commit(operations ...*wire.Operation) {
	f.t.Helper()
	_, err := f.kv.Commit(f.t.Context(), &wire.Transaction{AnchorGroup: operations[0].Group, Operations: operations})
	require.NoError(f.t, err)
}
