package content_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/maintenance"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// writeIsolatedBytes inserts byteCount inline extents of one byte, stride bytes apart.
func (f *fixture) writeIsolatedBytes(byteCount, stride int) (expected fileModel) {
	var operations []*wire.Operation
	for index := range byteCount {
		extent := &wire.Extent{Offset: int64(index * stride), Length: 1, Data: []byte{byte(index) | 1}}
		operations = append(operations, kvclient.WriteExtent(f.inode, schema.StatKey(), &wire.WriteExtent{Extent: extent}).WithMark())
		expected.writeAt(extent.Data, index*stride)
	}
	f.commit(operations...)
	return expected
}

func TestCompactionJoinsIsolatedBytes(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		expected := f.writeIsolatedBytes(8000, 8)
		f.startMaintenance(f.scanMarks)
		f.waitUntilIdle()
		_, extents := f.readExtentMap()
		intentCount := len(f.listIntents())
		t.Logf("%d extents, %d intents", len(extents), intentCount)
		require.LessOrEqual(t, max(len(extents), intentCount), maintenance.MaxFragmentCount)
		f.requireContent(expected)
		f.requireCompleteReclamation()
	})
}

func TestRewriteAcrossHolesKeepsConcurrentChanges(t *testing.T) {
	for name, change := range map[string]func(*fixture, *fileModel){
		"write in a hole": func(f *fixture, expected *fileModel) { expected.writeAt(f.writeRandom(82, 3), 82) },
		"overwrite":       func(f *fixture, expected *fileModel) { expected.writeAt(f.writeRandom(79, 3), 79) },
		"punch and write of equal length": func(f *fixture, expected *fileModel) {
			f.commit(content.BuildPunch(f.inode, 80, 81)...)
			(*expected)[80] = 0
			expected.writeAt(f.writeRandom(90, 1), 90)
		},
		"truncation and extension": func(f *fixture, expected *fileModel) {
			for _, size := range []int{100, 2000} {
				f.commit(content.BuildTruncate(f.inode, int64(size))...)
				expected.resize(size)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 1, func(t *testing.T, f *fixture) {
				expected := f.writeIsolatedBytes(100, 8)
				span := content.Span{EndOffset: int64(len(expected))}
				pages, err := f.kv.Read(f.ctx, content.BuildExtentRead(f.inode, &wire.ExtentScan{EndOffset: span.EndOffset}))
				require.NoError(t, err)
				change(f, &expected)
				require.NoError(t, f.store.RewriteSpans(f.ctx, f.inode, pages[0], []content.Span{span}, &content.SourceAllocator{}))
				f.requireContent(expected)
				f.startMaintenance(f.scanMarks)
				f.waitUntilIdle()
				f.requireContent(expected)
				f.requireCompleteReclamation()
			})
		})
	}
}
