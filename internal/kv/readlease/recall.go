package readlease

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// pollTimeout is how long a poll waits for a recall.
const pollTimeout = 2 * time.Second

// holder is the recall queue of one client. Table.holderMutex guards it.
type holder struct {
	// Every batch but the last is closed to further keys.
	batches []*recallBatch
	// queued has a value while a poll has something new to look at.
	queued    chan struct{}
	pollCount int
}

// recallBatch is the recalls of one poll response.
type recallBatch struct {
	// id is random, so that no acknowledgement can match a batch of a restarted node.
	id       uint64
	keys     []*wire.Read
	changes  []*wire.Change
	isClosed bool
	// expiry is the expiry of the last grant that the batch recalls.
	expiry       time.Duration
	acknowledged chan struct{}
}

func (b *recallBatch) isAcknowledged() bool {
	select {
	case <-b.acknowledged:
		return true
	default:
		return false
	}
}

// getHolder needs holderMutex.
func (t *Table) getHolder(clientID uint64) *holder {
	if t.holders[clientID] == nil {
		t.holders[clientID] = &holder{queued: make(chan struct{}, 1)}
	}
	return t.holders[clientID]
}

func (t *Table) queueRecall(clientID uint64, key Key, expiry time.Duration) *recallBatch {
	t.holderMutex.Lock()
	defer t.holderMutex.Unlock()
	read := &wire.Read{Group: key.Group, Key: []byte(key.Key)}
	if key.IsPrefix {
		read.Selection = &wire.Read_KeyHashScan{KeyHashScan: &wire.KeyHashScan{}}
	}
	batch := t.openBatch(clientID, expiry)
	batch.keys = append(batch.keys, read)
	return batch
}

func (t *Table) queueChange(clientID uint64, change *wire.Change, expiry time.Duration) {
	t.holderMutex.Lock()
	defer t.holderMutex.Unlock()
	batch := t.openBatch(clientID, expiry)
	batch.changes = append(batch.changes, change)
}

// openBatch returns the batch of clientID that accepts an element until expiry, and wakes its poll. It needs holderMutex.
func (t *Table) openBatch(clientID uint64, expiry time.Duration) *recallBatch {
	h := t.getHolder(clientID)
	if len(h.batches) == 0 || h.batches[len(h.batches)-1].isClosed {
		h.batches = append(h.batches, &recallBatch{id: rand.Uint64(), acknowledged: make(chan struct{})})
	}
	batch := h.batches[len(h.batches)-1]
	batch.expiry = max(batch.expiry, expiry)
	select {
	case h.queued <- struct{}{}:
	default:
	}
	return batch
}

// Poll acknowledges the batch that request names, and returns the client's oldest
// unacknowledged batch. The response is empty if none arrives within pollTimeout.
func (t *Table) Poll(ctx context.Context, request *wire.RecallRequest) *wire.RecallResponse {
	t.holderMutex.Lock()
	defer t.holderMutex.Unlock()
	h := t.getHolder(request.ClientId)
	if len(h.batches) > 0 && h.batches[0].id == request.AcknowledgedBatchId {
		close(h.batches[0].acknowledged)
		h.batches = h.batches[1:]
	}
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	for len(h.batches) == 0 {
		if ctx.Err() != nil {
			return &wire.RecallResponse{}
		}
		h.pollCount++
		t.holderMutex.Unlock()
		select {
		case <-h.queued:
		case <-ctx.Done():
		}
		t.holderMutex.Lock()
		h.pollCount--
	}
	h.batches[0].isClosed = true
	return &wire.RecallResponse{BatchId: h.batches[0].id, Keys: h.batches[0].keys, Changes: h.batches[0].changes}
}

func (t *Table) dropExpiredRecalls(now time.Duration) {
	t.holderMutex.Lock()
	defer t.holderMutex.Unlock()
	for clientID, h := range t.holders {
		h.batches = slices.DeleteFunc(h.batches, func(batch *recallBatch) bool { return batch.expiry <= now })
		if len(h.batches) > 0 {
			// Closing the batch lets it expire even if the client keeps taking grants and never polls.
			h.batches[len(h.batches)-1].isClosed = true
		} else if h.pollCount == 0 {
			delete(t.holders, clientID)
		}
	}
}
