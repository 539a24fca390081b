package concurrent

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBatcherRunsWaitingRequestsInBoundedBatches(t *testing.T) {
	batcher := Batcher[string, int, int]{MaxSlotCount: 1, MaxBatchLength: 10}
	require.Nil(t, batcher.Admit("key", 0, 4))
	require.Nil(t, batcher.Admit("other key", 0, 4))
	var waiting []*Queued[int, int]
	for request := 1; request <= 4; request++ {
		waiting = append(waiting, batcher.Admit("key", request, 4))
	}
	batcher.Withdraw("key", waiting[1])

	tasks, _ := NewGroup()
	batcher.PassSlot("key", tasks, func() {
		batch := batcher.TakeBatch("key", nil)
		for _, queued := range batch {
			queued.Complete(batch[0].Request, nil)
		}
	})
	tasks.Cancel()
	tasks.Wait()

	for index, expectedFirstRequest := range []int{1, 0, 1, 4} {
		require.Equal(t, expectedFirstRequest, waiting[index].Response, "request at index %d", index)
	}
	require.Nil(t, batcher.Admit("key", 0, 4), "the slot is free again")
}
