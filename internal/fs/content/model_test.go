package content_test

import (
	"context"
	"flag"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/maintenance"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/net/wire"
)

var modelSeedCount = flag.Uint64("model-seeds", 4, "number of seeds of TestRandomCallsMatchByteSlice")

const modelSpanLength = 6 * mebibyte

// fileModel is the expected content of a file.
type fileModel []byte

func (m *fileModel) resize(size int) {
	*m = append((*m)[:min(size, len(*m))], make([]byte, max(size-len(*m), 0))...)
}

func (m *fileModel) writeAt(data []byte, offset int) {
	m.resize(max(len(*m), offset+len(data)))
	copy((*m)[offset:], data)
}

// modelRun applies the same random calls to a file and to its model.
type modelRun struct {
	*fixture
	expected fileModel
	writers  [2]*content.Writer
	reader   *content.Reader
	// nextOffset is the end of the latest write, which the next often continues.
	nextOffset int
	hasFault   atomic.Bool
}

func TestRandomCallsMatchByteSlice(t *testing.T) {
	runRandomCalls(t, func(*fixture, uint64) {})
}

func TestRandomRelocatedCallsMatchByteSlice(t *testing.T) {
	runRandomCalls(t, func(f *fixture, seed uint64) {
		if seed%3 == 0 {
			f.enableCoding()
		}
		f.relocateEveryStripe()
		f.t.Cleanup(func() { assert.Positive(f.t, f.store.GetStagedBytes().Relocated) })
	})
}

func runRandomCalls(t *testing.T, prepareFixture func(f *fixture, seed uint64)) {
	for seed := range *modelSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runWithFixture(t, seed, func(t *testing.T, f *fixture) {
				prepareFixture(f, seed)
				run := &modelRun{fixture: f, reader: f.store.NewReader(f.inode)}
				run.writers = [2]*content.Writer{f.store.NewWriter(f.inode), f.store.NewWriter(f.inode)}
				f.startMaintenance(f.scanMarks)
				f.startMaintenance(f.scanMarksRarely())
				f.cluster.Network.SetLatency(time.Millisecond, time.Millisecond)
				if seed%2 == 1 {
					f.cluster.Network.SetMessageFaults(memnet.MessageFaults{DuplicateProbability: 0.05, DelayProbability: 0.05, MaxDelay: 50 * time.Millisecond})
				}
				for stepIndex := range 150 {
					if seed%4 >= 2 && stepIndex%15 == 0 {
						run.scheduleFault()
					}
					run.runStep()
				}
				f.cluster.WaitUntil("the last fault has ended", func() bool { return !run.hasFault.Load() })
				f.cluster.WaitUntilUsable()
				f.waitUntilIdle()
				f.requireContent(run.expected)
				header, _ := f.readExtentMap()
				require.LessOrEqual(t, header.GetField(wire.ExtentFieldInlineBytes), int64(content.CompactionBytes))
				require.LessOrEqual(t, int64(f.countStoredBytes()), 2*header.GetField(wire.ExtentFieldCoveredBytes)+int64(len(f.listIntents())))
				f.requireCompleteReclamation()
			})
		})
	}
}

// scanMarksRarely repeats each scan for longer than the delays of the handlers,
// so that every step also runs late and more than once.
func (f *fixture) scanMarksRarely() maintenance.ScanMarksFunc {
	type scan struct {
		rows []*wire.Row
		time time.Time
	}
	// Several schedulers scan concurrently.
	var lastScan atomic.Pointer[scan]
	return func(ctx context.Context, visit func(*wire.Row) bool) error {
		time.Sleep(time.Second)
		if last := lastScan.Load(); last == nil || time.Since(last.time) > 2*content.RetentionTime {
			lastScan.Store(&scan{f.listMarks(), time.Now()})
		}
		return replayRows(lastScan.Load().rows)(ctx, visit)
	}
}

// scheduleFault splits a data range, and isolates one node during the following steps.
func (r *modelRun) scheduleFault() {
	if r.hasFault.Swap(true) {
		return
	}
	r.cluster.SplitRange(wire.FirstDataGroup | r.random.Uint64())
	nodeIndex, delay := r.random.IntN(3), time.Duration(r.random.Int64N(int64(200*time.Millisecond)))
	time.AfterFunc(delay, func() {
		r.cluster.IsolateNode(nodeIndex)
		time.Sleep(8 * time.Second)
		r.cluster.Heal()
		time.Sleep(2 * time.Second)
		r.hasFault.Store(false)
	})
}

func (r *modelRun) chooseSpan() (offset, length int) {
	length = 1 + r.random.IntN([]int{100, 16 * kibibyte, content.MaxInlineLength, 2 * content.MaxInlineLength, 2 * mebibyte}[r.random.IntN(5)])
	switch offset = r.random.IntN(modelSpanLength); r.random.IntN(4) {
	case 0:
		offset = r.nextOffset % modelSpanLength
	case 1:
		offset -= offset % content.PieceSize
	}
	r.nextOffset = offset + length
	return offset, length
}

func (r *modelRun) runStep() {
	offset, length := r.chooseSpan()
	switch choice := r.random.IntN(20); {
	case choice < 10:
		isAppend := choice < 2
		if isAppend {
			offset = len(r.expected)
		}
		data := r.generateBytes(length)
		request := makeRequest(data, offset)
		request.IsAppend = isAppend
		_, err := r.writers[r.random.IntN(2)].Write(r.ctx, request)
		require.NoError(r.t, err)
		r.expected.writeAt(data, offset)
	case choice == 10:
		r.commit(content.BuildTruncate(r.inode, int64(offset))...)
		r.expected.resize(offset)
	case choice == 11:
		r.commit(content.BuildPunch(r.inode, int64(offset), int64(offset+length))...)
		clear(r.expected[min(offset, len(r.expected)):min(offset+length, len(r.expected))])
	case choice < 14:
		r.runTransaction()
	case choice < 17:
		for range 3 {
			actual, err := r.readSpan(r.reader, offset, length)
			require.NoError(r.t, err)
			requireSameBytes(r.t, r.expected[min(offset, len(r.expected)):min(offset+length, len(r.expected))], actual)
			offset += length
		}
	default:
		time.Sleep(time.Duration(r.random.Int64N(int64([]time.Duration{200 * time.Millisecond, 6 * time.Second}[choice%2]))))
	}
}

func (r *modelRun) runTransaction() {
	transaction := r.store.Begin(r.inode)
	defer transaction.Abort()
	expected := append(fileModel(nil), r.expected...)
	for range r.random.IntN(8) {
		if offset, length := r.chooseSpan(); r.random.IntN(8) == 0 {
			require.NoError(r.t, transaction.Truncate(r.ctx, int64(offset)))
			expected.resize(offset)
		} else {
			data := r.generateBytes(length)
			require.NoError(r.t, transaction.WriteAt(r.ctx, data, int64(offset)))
			expected.writeAt(data, offset)
		}
	}
	if r.random.IntN(4) > 0 {
		_, err := transaction.Commit(r.ctx)
		require.NoError(r.t, err)
		r.expected = expected
	}
}
