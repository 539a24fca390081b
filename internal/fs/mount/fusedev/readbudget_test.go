package fusedev

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// blockingReadHandler ends one read for each value that it receives from completions.
type blockingReadHandler struct {
	fuse.RawFileSystem
	activeCount, stalledCount atomic.Int64
	completions               chan struct{}
}

func (h *blockingReadHandler) Read(_ <-chan struct{}, input *fuse.ReadIn, destination []byte) (fuse.ReadResult, fuse.Status) {
	if input.ReadFlags&ReadFlagStalled != 0 {
		h.stalledCount.Add(1)
	}
	h.activeCount.Add(1)
	defer h.activeCount.Add(-1)
	<-h.completions
	return fuse.ReadResultData(destination), fuse.OK
}

func TestLargeReadsInProgressAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxRequestLength = smallDataLength
		const admittedCount = MinReadBudget / maxRequestLength
		handler := &blockingReadHandler{RawFileSystem: fuse.NewDefaultRawFileSystem(), completions: make(chan struct{})}
		connection := &Connection{Device: Device{-1}, buffers: newRequestBuffers(maxRequestLength), ended: make(chan struct{}), options: Options{MaxRequestLength: maxRequestLength, Logger: slog.Default()}}
		served := newTransport(connection, handler, fuse.MountOptions{}, nil)
		defer served.buffers.close()
		// No worker starts a reader or remains as a spare.
		served.readerCount.Store(1000)
		close(served.ended)
		var workers sync.WaitGroup
		defer workers.Wait()
		defer close(handler.completions)
		startRead := func(length, flags uint32) {
			buffer, err := served.buffers.large.acquireBuffer()
			require.NoError(t, err)
			*(*fuse.ReadIn)(unsafe.Pointer(&buffer.memory[0])) = fuse.ReadIn{InHeader: fuse.InHeader{Opcode: opcodeRead}, Size: length, ReadFlags: flags}
			workers.Go(func() {
				served.serveRequest(buffer, int(unsafe.Sizeof(fuse.ReadIn{})), nil)
			})
			synctest.Wait()
		}

		for range 3 * admittedCount {
			startRead(maxRequestLength, fuse.READ_LOCKOWNER)
		}
		for range admittedCount {
			handler.completions <- struct{}{}
			time.Sleep(budgetStallTimeout / 3)
			require.EqualValues(t, admittedCount, handler.activeCount.Load())
		}

		startRead(minBudgetedLength-1, fuse.READ_LOCKOWNER)
		startRead(maxRequestLength, 0)
		assert.EqualValues(t, admittedCount+2, handler.activeCount.Load(), "small reads and page reads do not wait")

		time.Sleep(2 * budgetStallTimeout)
		startRead(maxRequestLength, fuse.READ_LOCKOWNER)
		assert.EqualValues(t, 2*admittedCount+3, handler.activeCount.Load(), "stalled reads block no others")
		assert.EqualValues(t, admittedCount+1, handler.stalledCount.Load(), "each read beyond the budget is marked")
	})
}
