package maintenance

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

func TestPauseOfTheNodeRestartsTheDelayOfARow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delay = 5 * time.Second
		client := kvclient.New(kvclient.Config{})
		defer client.Close()
		handledCount := 0
		s := &scheduler{
			config: Config{KV: client, ScanMarks: func(_ context.Context, visit func(*wire.Row) bool) error {
				visit(&wire.Row{})
				return nil
			}},
			handlers: []*handler{{
				delay: delay, slots: make(chan struct{}, 1),
				matchRow:   func(*wire.Row) (subject, bool) { return subject{}, true },
				handleRows: func(context.Context, uint64, []*wire.Row) error { handledCount++; return nil },
			}},
			queuedTasks: map[taskKey]bool{},
		}
		scanAfter := func(interval, pauseDuration time.Duration) {
			time.Sleep(interval + pauseDuration)
			s.startDueTasks(t.Context(), pauseDuration)
			s.tasks.Wait()
		}
		scanAfter(0, 0)
		scanAfter(time.Second, time.Minute)
		require.Zero(t, handledCount)
		scanAfter(delay, 0)
		require.Equal(t, 1, handledCount)
	})
}
