package content_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nereidfs/nereid/internal/fs/content"
)

func TestBlockedSourcesDoNotFailOtherWrites(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		// The blocked writes exceed the staging budget, and then the inline budget.
		for _, blocked := range []struct{ writeCount, length int }{{3, 20 * mebibyte}, {70, content.MaxInlineLength}} {
			data, unblocked := f.generateBytes(blocked.length), make(chan struct{})
			var writers sync.WaitGroup
			for range blocked.writeCount {
				request := makeRequest(data, 0)
				request.Data = hookedReader{data, func(int64) error {
					<-unblocked
					return nil
				}}
				writers.Go(func() {
					_, err := f.store.NewWriter(f.inode).Write(f.ctx, request)
					assert.NoError(t, err)
				})
			}
			time.Sleep(time.Second) // The clock is simulated.
			ctx, cancel := context.WithTimeout(f.ctx, 10*time.Second)
			_, err := f.store.NewWriter(f.inode).Write(ctx, makeRequest(data, 0))
			cancel()
			assert.NoError(t, err)
			close(unblocked)
			writers.Wait()
		}
	})
}
