package payload

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/net/wire"
)

func TestRealDiskReturnsSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newDiskFixture(t, 16<<20)
		lengths := []int{1, 4095, 4096, 65537, 1 << 20, 1<<20 + 1, wire.MaxPayloadSize}
		payloads := make([]testPayload, 6*len(lengths))
		var writers sync.WaitGroup
		for index := range payloads {
			payloads[index] = generatePayload(uint64(index), lengths[index%len(lengths)])
			writers.Go(func() { f.holdPayload(payloads[index], "a") })
		}
		writers.Wait()
		for index := 0; index < len(payloads); index += 2 {
			f.removeHolder(payloads[index], "a")
		}
		advanceTime(collectionInterval)

		// The restart discards the release times.
		f.closeStore()
		f.openStore(f.config, 0)
		advanceTime(releaseDelay + releaseInterval)
		fileCount, diskBytes := f.measureSegments()
		require.LessOrEqual(t, diskBytes, f.allocator.getUsedBytes()+int64(fileCount)*maxFileOverheadBytes)
		for index := 0; index < len(payloads); index += 2 {
			f.requireAbsent(payloads[index])
			f.holdPayload(payloads[index], "a")
		}
		for _, payload := range payloads {
			f.requireContent(payload)
			last := int(payload.Length) - 1
			f.corruptPayload(payload, last)
			_, err := f.Read(t.Context(), payload.PayloadReference, last, 1)
			require.ErrorIs(t, err, ErrCorrupt)
			f.removeHolder(payload, "a")
		}
		f.requireEmpty()
	})
}

// runConcurrently calls operation b.N times from workerCount goroutines.
func runConcurrently(b *testing.B, workerCount int, operation func(index uint64) error) {
	var nextIndex atomic.Uint64
	var workers sync.WaitGroup
	b.ReportAllocs()
	b.ResetTimer()
	for range workerCount {
		workers.Go(func() {
			for index := nextIndex.Add(1); index <= uint64(b.N); index = nextIndex.Add(1) {
				assert.NoError(b, operation(index))
			}
		})
	}
	workers.Wait()
}

var benchmarkCases = []struct {
	name                string
	length, workerCount int
}{
	{"128KiB/1", 128 << 10, 1},
	{"128KiB/32", 128 << 10, 32},
	{"1MiB/1", 1 << 20, 1},
	{"1MiB/32", 1 << 20, 32},
}

func copyReference(payload testPayload, index uint64) testPayload {
	reference := payload.CloneVT()
	reference.IdHigh = index * 0x9e3779b97f4a7c15
	return testPayload{reference, payload.data}
}

// BenchmarkStage writes to new blocks.
func BenchmarkStage(b *testing.B) {
	for _, benchmark := range benchmarkCases {
		b.Run(benchmark.name, func(b *testing.B) {
			f, payload := newDiskFixture(b, 0), generatePayload(1, benchmark.length)
			b.SetBytes(int64(benchmark.length))
			runConcurrently(b, benchmark.workerCount, func(index uint64) error {
				return f.Stage(b.Context(), copyReference(payload, index).PayloadReference, payload.data)
			})
		})
	}
}

func BenchmarkRead(b *testing.B) {
	const payloadCount = 256
	for _, benchmark := range benchmarkCases {
		b.Run(benchmark.name, func(b *testing.B) {
			f, payload := newDiskFixture(b, 0), generatePayload(1, benchmark.length)
			for index := range uint64(payloadCount) {
				f.holdPayload(copyReference(payload, index), "a")
			}
			b.SetBytes(int64(benchmark.length))
			runConcurrently(b, benchmark.workerCount, func(index uint64) error {
				data, err := f.Read(b.Context(), copyReference(payload, index%payloadCount).PayloadReference, 0, benchmark.length)
				data.Release()
				return err
			})
		})
	}
}
