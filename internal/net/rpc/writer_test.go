package rpc

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/buffer"
)

// A response that is never released keeps its share of the server's response memory for good.
func TestEndedWriterReleasesEveryFrame(t *testing.T) {
	for name, isConcurrent := range map[string]bool{"flush after run": false, "flush during run": true} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			cancel()
			for range 200 {
				writer := newFrameWriter()
				var running sync.WaitGroup
				running.Go(func() { _ = writer.run(ctx) })
				writer.attach(io.Discard, &socket{})
				if !isConcurrent {
					running.Wait()
				}
				var releaseCount atomic.Int32
				for range 2 {
					writer.enqueue(outgoingFrame{encoded: buffer.Allocate(2 * maxBatchBytes), onRelease: func() { releaseCount.Add(1) }})
					writer.flush()
				}
				writer.stop()
				running.Wait()
				require.EqualValues(t, 2, releaseCount.Load())
			}
		})
	}
}
