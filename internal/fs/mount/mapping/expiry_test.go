package mapping

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/base/concurrent"
)

func TestOnlyAFileWithoutStoresExpiresEarly(t *testing.T) {
	for needsCopies, expectedCount := range map[bool]int{false: 1, true: 0} {
		tasks, lifetime := concurrent.NewGroup()
		config := Config{NewContext: func(int64) (context.Context, context.CancelFunc) { return context.WithCancel(lifetime) }}
		file := &mappedFile{server: &Server{tasks: tasks, config: config}}
		file.needsCopies, file.grantEnd = needsCopies, clock.Now().Add(time.Minute)
		file.expireEarly(time.Hour)
		require.Eventually(t, func() bool {
			file.mutex.Lock()
			defer file.mutex.Unlock()
			return file.expiryCount > 0 || file.server.dropCount.Load() > 0
		}, time.Minute, time.Millisecond)
		tasks.Cancel()
		tasks.Wait()
		require.Equal(t, expectedCount, file.expiryCount, "needsCopies is %t", needsCopies)
	}
}
