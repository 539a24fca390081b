package content_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/kvserver"
	"github.com/nereidfs/nereid/internal/kv/mvcc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// writeFragments makes the file extentCount source extents, each after a hole of one byte, and returns its bytes.
func (f *fixture) writeFragments(extentCount int) []byte {
	const stride, batchLength = 64, 1000
	data := f.writeRandom(0, stride*extentCount)
	var clips []*wire.Operation
	for index := range extentCount {
		offset := int64(stride * index)
		data[offset], clips = 0, append(clips, kvclient.ClipExtents(f.inode, schema.StatKey(), offset, offset+1))
		if len(clips) == batchLength || index == extentCount-1 {
			f.commit(clips...)
			clips = nil
		}
	}
	return data
}

// extentRemovals take the bytes of a fragmented file, remove most of its extents in one call, and return its new bytes.
var extentRemovals = map[string]func(f *fixture, data []byte) []byte{
	"truncate": func(f *fixture, data []byte) []byte {
		f.commit(content.BuildTruncate(f.inode, 100)...)
		return data[:100]
	},
	"punch": func(f *fixture, data []byte) []byte {
		f.commit(content.BuildPunch(f.inode, 100, int64(len(data)-100))...)
		clear(data[100 : len(data)-100])
		return data
	},
	"overwrite": func(f *fixture, data []byte) []byte {
		data = f.generateBytes(len(data) + 100)
		result, err := f.store.NewWriter(f.inode).Write(f.ctx, makeRequest(data, 0))
		require.NoError(f.t, err)
		require.EqualValues(f.t, len(data), result.Header.GetField(wire.ExtentFieldCoveredBytes))
		return data
	},
}

func TestRemovalOfManyExtentsIsVisibleAndReclaimed(t *testing.T) {
	for name, removeExtents := range extentRemovals {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 1, func(_ *testing.T, f *fixture) {
				f.requireContent(removeExtents(f, f.writeFragments(kvserver.CostLimit/(3*mvcc.RowCost)+100)))
				f.startMaintenance(f.scanMarks)
				f.requireCompleteReclamation()
			})
		})
	}
}

// BenchmarkExtentRemoval reports the time until the file is readable, and the slowest commit of another inode of its range meanwhile.
func BenchmarkExtentRemoval(b *testing.B) {
	for name, removeExtents := range extentRemovals {
		b.Run(name, func(b *testing.B) {
			var maxLatency time.Duration
			for range b.N {
				b.StopTimer()
				f := newBenchmarkFixture(b, false)
				data, siblingClient := f.writeFragments(120_000), f.cluster.NewClient()
				var isFinished atomic.Bool
				var sibling sync.WaitGroup
				b.StartTimer()
				sibling.Go(func() {
					for !isFinished.Load() {
						startTime := time.Now()
						_, err := siblingClient.CommitIdempotent(f.ctx, kvclient.Put(f.inode+1, schema.StatKey(), &wire.Value{}))
						assert.NoError(b, err)
						maxLatency = max(maxLatency, time.Since(startTime))
					}
				})
				removeExtents(f, data)
				_, err := f.kv.Get(f.ctx, f.inode, schema.StatKey())
				isFinished.Store(true)
				sibling.Wait()
				require.NoError(b, err)
			}
			b.ReportMetric(maxLatency.Seconds()*1000, "max-sibling-ms")
		})
	}
}
