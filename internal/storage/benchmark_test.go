package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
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
				for range test.entriesPerSync {
					value := content[index*test.valueBytes%len(content):][:test.valueBytes]
					for table, batch := range map[Table]*pebble.Batch{TableLog: logBatch, TableLatest: stateBatch} {
						require.NoError(b, batch.Set(encodeKey(table, index), value, nil))
						if index >= retainedCount {
							require.NoError(b, stateBatch.Delete(encodeKey(table, index-retainedCount), nil))
						}
					}
					index++
				}
				require.NoError(b, errors.Join(logBatch.Commit(pebble.Sync), stateBatch.Commit(pebble.NoSync), logBatch.Close(), stateBatch.Close()))
				latencies = append(latencies, time.Since(start))
			}
			slices.Sort(latencies)
			b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), "p99-µs")
			b.ReportMetric(float64(latencies[len(latencies)-1].Microseconds()), "max-µs")
			total := engine.Metrics().Total()
			writtenBytes := total.TableBytesFlushed + total.TableBytesCompacted + total.BlobBytesFlushed + total.BlobBytesCompacted
			b.ReportMetric(float64(writtenBytes)/float64(b.N*test.valueBytes*test.entriesPerSync), "write-amplification")
		})
	}
}
