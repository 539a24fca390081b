package engine

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/storage/wal"
)

func openDiskEngine(b *testing.B) *Engine {
	config := newTestConfig(vfs.Default)
	config.Directory, config.CacheBytes = b.TempDir(), 0
	engine := openEngine(b, config)
	b.Cleanup(func() { require.NoError(b, engine.Close()) })
	return engine
}

// BenchmarkInlineWrites imitates a replica. Each value is a synced log entry
// and then a row, and both are deleted soon afterwards.
func BenchmarkInlineWrites(b *testing.B) {
	const rangeCount, retainedCount = 16, 2048
	for _, test := range []struct{ valueBytes, entriesPerSync int }{{256, 1}, {4 << 10, 1}, {16 << 10, 1}, {16 << 10, 32}} {
		b.Run(fmt.Sprintf("%dB/%d", test.valueBytes, test.entriesPerSync), func(b *testing.B) {
			engine := openDiskEngine(b)
			random := rand.NewChaCha8([32]byte{})
			content := make([]byte, 64<<20)
			_, _ = random.Read(content)
			encodeKey := func(table Table, index int) []byte {
				return EncodeKey(table, uint64(index%rangeCount), binary.BigEndian.AppendUint64(nil, uint64(index)))
			}
			var latencies []time.Duration
			b.SetBytes(int64(test.valueBytes * test.entriesPerSync))
			for index := 0; b.Loop(); {
				start := time.Now()
				logBatch, stateBatch := engine.NewBatch(), engine.NewBatch()
				var sources []Source
				for range test.entriesPerSync {
					value := content[index*test.valueBytes%len(content):][:test.valueBytes]
					entry, source := value, Source{Data: value, BatchStart: stateBatch.Len()}
					require.NoError(b, stateBatch.Set(encodeKey(TableLatest, index), value))
					if len(value) >= MinAttachmentBytes {
						attachment, err := engine.Attach(value)
						require.NoError(b, err)
						entry, source.Attachment, source.BatchEnd = attachment.Encode(), attachment, stateBatch.Len()
						sources = append(sources, source)
					}
					require.NoError(b, logBatch.Set(encodeKey(TableLog, index), entry))
					if old := index - retainedCount; old >= 0 {
						require.NoError(b, errors.Join(stateBatch.Delete(encodeKey(TableLog, old)), stateBatch.Delete(encodeKey(TableLatest, old))))
					}
					index++
				}
				require.NoError(b, errors.Join(engine.Apply(logBatch, Sync), engine.ApplyDerived(stateBatch, sources), logBatch.Close(), stateBatch.Close()))
				engine.ReleaseAttachments(wal.GetSegmentStart(engine.GetLogEnd().GetSegmentNumber()))
				latencies = append(latencies, time.Since(start))
			}
			slices.Sort(latencies)
			b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), "p99-µs")
			b.ReportMetric(float64(latencies[len(latencies)-1].Microseconds()), "max-µs")
			total := engine.Metrics().Total()
			writtenBytes := engine.Metrics().WAL.BytesIn + total.TableBytesFlushed + total.TableBytesCompacted + total.BlobBytesFlushed + total.BlobBytesCompacted
			b.ReportMetric(float64(writtenBytes)/float64(b.N*test.valueBytes*test.entriesPerSync), "write-amplification")
		})
	}
}
