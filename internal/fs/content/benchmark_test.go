package content_test

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/maintenance"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// newBenchmarkFixture runs three nodes with default sizes in this process, on real disks and an in-memory network.
func newBenchmarkFixture(b *testing.B, runsMaintenance bool) *fixture {
	return newFixture(b, testcluster.Config{
		UsesRealDirectories: true,
		RunsMaintenance:     runsMaintenance,
		DataRangeCount:      12,
		ConfigureNode: func(_ int, config *node.Config) {
			config.CacheBytes, config.CapacityBytes, config.SegmentBytes = 0, 0, 0
		},
	})
}

// reportBacklog shows whether maintenance kept up with the timed calls.
func (f *fixture) reportBacklog(b *testing.B) {
	b.StopTimer()
	b.ReportMetric(float64(len(f.listMarks())), "marks")
	header, extents := f.readExtentMap()
	b.ReportMetric(float64(header.GetField(wire.ExtentFieldInlineBytes))/mebibyte, "inline-MiB")
	b.ReportMetric(float64(len(extents))-float64(header.GetField(wire.ExtentFieldInlineCount)), "source-extents")
	if intentCount := len(f.listIntents()); intentCount > 0 {
		b.ReportMetric(float64(f.countStoredBytes()/intentCount)/kibibyte, "KiB/intent")
	}
}

func BenchmarkSequentialWrite(b *testing.B) {
	for _, writeLength := range []int{16 * kibibyte, 128 * kibibyte, 128*kibibyte + 1, 4 * mebibyte, 64 * mebibyte} {
		b.Run(fmt.Sprint(writeLength), func(b *testing.B) {
			f := newBenchmarkFixture(b, true)
			writer := f.store.NewWriter(f.inode)
			// The slices differ, so that the engine cannot compress them.
			data := f.generateBytes(writeLength + 16*mebibyte)
			b.SetBytes(int64(writeLength))
			for offset := 0; b.Loop(); offset += writeLength {
				_, err := writer.Write(f.ctx, makeRequest(data[offset%(16*mebibyte):][:writeLength], offset))
				require.NoError(b, err)
			}
			f.reportBacklog(b)
		})
	}
}

func BenchmarkConcurrentAppend(b *testing.B) {
	const appenderCount, recordLength = 256, 100
	f := newBenchmarkFixture(b, true)
	data := f.generateBytes(16*mebibyte + recordLength)
	var (
		appenders  sync.WaitGroup
		startCount atomic.Int64
	)
	b.ResetTimer()
	for range appenderCount {
		appenders.Go(func() {
			writer := f.store.NewWriter(f.inode)
			for index := int(startCount.Add(1)); index <= b.N; index = int(startCount.Add(1)) {
				request := makeRequest(data[index*recordLength%(16*mebibyte):][:recordLength], 0)
				request.IsAppend = true
				if _, err := writer.Write(f.ctx, request); !assert.NoError(b, err) {
					return
				}
			}
		})
	}
	appenders.Wait()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "appends/s")
	f.reportBacklog(b)
}

// appendInline appends data as extents of extentLength, with many in each log entry, and marks the header.
func (f *fixture) appendInline(data []byte, extentLength int) {
	for batch := range slices.Chunk(data, min(1000*extentLength, mebibyte)) {
		var operations []*wire.Operation
		for part := range slices.Chunk(batch, extentLength) {
			write := &wire.WriteExtent{Mode: wire.WriteExtent_APPEND, Extent: &wire.Extent{Length: int64(len(part)), Data: part}}
			operations = append(operations, kvclient.WriteExtent(f.inode, schema.StatKey(), write).WithMark())
		}
		f.commit(operations...)
	}
}

// BenchmarkCompaction measures the rate above which one file's backlog grows.
func BenchmarkCompaction(b *testing.B) {
	for extentLength, extentCount := range map[int]int{100: 50_000, 16 * kibibyte: 1024} {
		b.Run(fmt.Sprint(extentLength), func(b *testing.B) {
			f := newBenchmarkFixture(b, false)
			collector := maintenance.NewCollector(f.kv, f.store)
			b.SetBytes(int64(extentLength * extentCount))
			for b.Loop() {
				b.StopTimer()
				f.appendInline(f.generateBytes(extentLength*extentCount), extentLength)
				b.StartTimer()
				require.NoError(b, collector.CompactInlineExtents(f.ctx, f.inode))
			}
			b.ReportMetric(float64(b.N*extentCount)/b.Elapsed().Seconds(), "extents/s")
		})
	}
}

func BenchmarkSequentialRead(b *testing.B) {
	const fileSize = 256 * mebibyte
	for _, writeLength := range []int{16 * kibibyte, 256 * kibibyte, fileSize} {
		b.Run(fmt.Sprint("write=", writeLength), func(b *testing.B) {
			f := newBenchmarkFixture(b, true)
			expected := f.generateBytes(fileSize)
			if writeLength == 16*kibibyte {
				f.appendInline(expected, writeLength)
			} else {
				writer := f.store.NewWriter(f.inode)
				for offset := 0; offset < fileSize; offset += writeLength {
					_, err := writer.Write(f.ctx, makeRequest(expected[offset:][:writeLength], offset))
					require.NoError(b, err)
				}
			}
			f.waitUntilIdle()
			for _, readLength := range []int{32 * kibibyte, mebibyte, 4 * mebibyte} {
				b.Run(fmt.Sprint("read=", readLength), func(b *testing.B) { f.measureReads(b, expected, readLength) })
			}
		})
	}
}

func (f *fixture) measureReads(b *testing.B, expected []byte, readLength int) {
	reader, actual := f.store.NewReader(f.inode), make([]byte, readLength)
	b.SetBytes(int64(readLength))
	for offset := 0; b.Loop(); offset = (offset + readLength) % len(expected) {
		view, err := reader.OpenView(f.ctx, int64(offset), int64(readLength))
		require.NoError(b, err)
		_, err = view.ReadAt(f.ctx, actual, int64(offset))
		require.NoError(b, err)
		view.Close()
		requireSameBytes(b, expected[offset:][:readLength], actual)
	}
}

func BenchmarkTruncate(b *testing.B) {
	for _, extentCount := range []int{1, 1000, 10000} {
		b.Run(fmt.Sprint(extentCount, " extents"), func(b *testing.B) {
			f := newBenchmarkFixture(b, false)
			// Truncation never visits intents, so the extents need none.
			var writes []*wire.Operation
			for index := range int64(extentCount) {
				extent := &wire.Extent{Offset: index << 32, Length: 1 << 32, SourceId: uint64(index + 1)}
				writes = append(writes, kvclient.WriteExtent(f.inode, schema.StatKey(), &wire.WriteExtent{Extent: extent}))
			}
			for b.Loop() {
				b.StopTimer()
				f.commit(writes...)
				b.StartTimer()
				f.commit(content.BuildTruncate(f.inode, 0)...)
			}
		})
	}
}

// BenchmarkReclaim reports how long after the retention time the intents of a truncated file are gone.
func BenchmarkReclaim(b *testing.B) {
	f := newBenchmarkFixture(b, true)
	var totalDelay time.Duration
	for b.Loop() {
		f.writeRandom(0, 1024*mebibyte)
		f.waitUntilIdle()
		startTime := time.Now()
		f.commit(content.BuildTruncate(f.inode, 0)...)
		time.Sleep(content.RetentionTime)
		for len(f.listIntents()) > 0 {
			time.Sleep(10 * time.Millisecond)
		}
		totalDelay += time.Since(startTime) - content.RetentionTime
	}
	b.ReportMetric(totalDelay.Seconds()/float64(b.N), "s/GiB")
}
