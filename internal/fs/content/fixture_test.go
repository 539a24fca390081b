package content_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/maintenance"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

const (
	kibibyte = 1 << 10
	mebibyte = 1 << 20
)

// fixture is a cluster with one empty file, and no maintenance until a test starts it.
type fixture struct {
	t       testing.TB
	ctx     context.Context
	cluster *testcluster.Cluster
	kv      *kvclient.Client
	store   *content.Store
	inode   uint64
	stream  *rand.ChaCha8
	random  *rand.Rand
}

func newFixture(tb testing.TB, config testcluster.Config) *fixture {
	var key [32]byte
	binary.BigEndian.PutUint64(key[:], config.Seed)
	f := &fixture{t: tb, ctx: tb.Context(), inode: schema.MakeInode(7, 1), stream: rand.NewChaCha8(key)}
	f.random = rand.New(f.stream)
	f.cluster = testcluster.Start(tb, config)
	f.kv = f.cluster.NewClient()
	f.store, _ = f.startClient()
	f.commit(kvclient.Update(f.inode, schema.StatKey(), kvclient.SetField(schema.StatFieldLinkCount, 1)))
	return f
}

func runWithFixture(t *testing.T, seed uint64, test func(*testing.T, *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(t, newFixture(t, testcluster.Config{Seed: seed})) })
}

func (f *fixture) startClient() (*content.Store, *testcluster.Client) {
	client := f.cluster.StartClient()
	store := content.New(content.Config{KV: client.KV})
	f.t.Cleanup(store.Close)
	return store, client
}

// scanMarks visits the marked rows of the whole cluster.
func (f *fixture) scanMarks(ctx context.Context, visit func(*wire.Row) bool) error {
	for index := range f.cluster.CountNodes() {
		if err := f.cluster.GetStore(index).ScanMarks(ctx, visit); err != nil {
			return err
		}
	}
	return nil
}

// listMarks returns the marked rows of the file.
func (f *fixture) listMarks() (rows []*wire.Row) {
	require.NoError(f.t, f.scanMarks(context.Background(), func(row *wire.Row) bool {
		if row.Group == f.inode || schema.IsDataGroup(row.Group) {
			rows = append(rows, row)
		}
		return true
	}))
	return rows
}

// startMaintenance runs maintenance until the test ends.
func (f *fixture) startMaintenance(scanMarks maintenance.ScanMarksFunc) {
	config := maintenance.Config{KV: f.cluster.NewClient(), ScanMarks: scanMarks, ListLedRanges: f.listLedRanges, Logger: f.cluster.GetLogger()}
	var tasks sync.WaitGroup
	tasks.Go(func() { maintenance.Run(f.ctx, config) })
	f.t.Cleanup(tasks.Wait)
}

// scanMarksExcept hides the inode's rows under prefix, as if their handler were stalled.
func (f *fixture) scanMarksExcept(prefix []byte) maintenance.ScanMarksFunc {
	return func(ctx context.Context, visit func(*wire.Row) bool) error {
		return f.scanMarks(ctx, func(row *wire.Row) bool {
			return row.Group == f.inode && bytes.HasPrefix(row.Key, prefix) || visit(row)
		})
	}
}

// replayRows returns a scan that is stuck at rows, like that of a deposed leader.
func replayRows(rows []*wire.Row) maintenance.ScanMarksFunc {
	return func(_ context.Context, visit func(*wire.Row) bool) error {
		for _, row := range rows {
			visit(row)
		}
		return nil
	}
}

func (f *fixture) waitUntilIdle() {
	f.t.Helper()
	f.cluster.WaitUntil("the file has no marked row", func() bool { return len(f.listMarks()) == 0 })
}

func (f *fixture) commit(operations ...*wire.Operation) {
	f.t.Helper()
	_, err := f.kv.Commit(f.ctx, &wire.Transaction{AnchorGroup: operations[0].Group, Operations: operations})
	require.NoError(f.t, err)
}

func (f *fixture) generateBytes(length int) []byte {
	data := make([]byte, length)
	_, _ = f.stream.Read(data)
	return data
}

func makeRequest(data []byte, offset int) content.WriteRequest {
	return content.WriteRequest{Offset: int64(offset), Data: bytes.NewReader(data), Length: int64(len(data))}
}

// writeRandom writes through a new handle, and returns the bytes.
func (f *fixture) writeRandom(offset, length int) []byte {
	f.t.Helper()
	data := f.generateBytes(length)
	_, err := f.store.NewWriter(f.inode).Write(f.ctx, makeRequest(data, offset))
	require.NoError(f.t, err)
	return data
}

func (f *fixture) readSpan(reader *content.Reader, offset, length int) ([]byte, error) {
	view, err := reader.OpenView(f.ctx, int64(offset), int64(length))
	if err != nil {
		return nil, err
	}
	defer view.Close()
	data := bytes.Repeat([]byte{0xee}, length)
	count, err := view.ReadAt(f.ctx, data, int64(offset))
	return data[:count], err
}

// requireContent reads through a new client, whose cache is empty.
func (f *fixture) requireContent(expected []byte) {
	f.t.Helper()
	store, _ := f.startClient()
	actual, err := f.readSpan(store.NewReader(f.inode), 0, len(expected)+1)
	require.NoError(f.t, err)
	requireSameBytes(f.t, expected, actual)
}

func requireSameBytes(tb testing.TB, expected, actual []byte) {
	tb.Helper()
	require.Equal(tb, len(expected), len(actual), "length")
	if !bytes.Equal(expected, actual) {
		for index := range expected {
			require.False(tb, expected[index] != actual[index], "first difference at index %d", index)
		}
	}
}

func (f *fixture) readExtentMap() (header *wire.Value, extents []*wire.Extent) {
	f.t.Helper()
	for page, err := range content.ScanExtents(f.ctx, f.kv.Read, f.inode, &wire.ExtentScan{EndOffset: math.MaxInt64, OmitsData: true}) {
		require.NoError(f.t, err)
		header, extents = page.Value, append(extents, page.Extents...)
	}
	return header, extents
}

// listIntents returns every row of the data ranges.
func (f *fixture) listIntents() (rows []*wire.Row) {
	f.t.Helper()
	for _, bounds := range [][2]uint64{{wire.FirstCodedGroup, wire.FirstMetadataGroup - 1}, {wire.FirstDataGroup, math.MaxUint64}} {
		require.NoError(f.t, kvclient.VisitGroups(f.ctx, f.kv.Read, bounds[0], bounds[1], 0, func(row *wire.Row) error {
			rows = append(rows, row)
			return nil
		}))
	}
	return rows
}

func (f *fixture) countStoredBytes() (storedBytes int) {
	for _, row := range f.listIntents() {
		storedBytes += int(row.Value.Payload.Length)
	}
	return storedBytes
}

// requireCompleteReclamation deletes the file, and expects maintenance to leave no row of it.
func (f *fixture) requireCompleteReclamation() {
	f.t.Helper()
	f.commit(content.BuildReclaim(f.inode), kvclient.Delete(f.inode, schema.StatKey()))
	f.waitUntilIdle()
	require.Empty(f.t, f.listIntents())
	results, err := f.kv.Read(f.ctx, kvclient.ScanKeys(f.inode, nil, nil, 0))
	require.NoError(f.t, err)
	require.Empty(f.t, results[0].Rows)
}

// hookedReader calls beforeRead with the position of each read.
type hookedReader struct {
	data       []byte
	beforeRead func(position int64) error
}

func (r hookedReader) ReadAt(destination []byte, position int64) (int, error) {
	if err := r.beforeRead(position); err != nil {
		return 0, err
	}
	return copy(destination, r.data[position:]), nil
}
