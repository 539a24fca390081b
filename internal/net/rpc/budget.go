package rpc

import (
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

// Each class of a Server has these limits on the requests in progress.
const (
	maxCallCount              = 32 << 10
	maxInProgressMessageBytes = 4 * MaxMessageBytes
	bulkAttachmentBytes       = 128 << 20
	otherAttachmentBytes      = 2 * MaxAttachmentBytes
)

// These limits apply to the responses that ReserveResponse has admitted, until they
// are written. A client that stops reading holds only the share of its connections.
const (
	bulkResponseBytes       = 128 << 20
	otherResponseBytes      = 64 << 20
	connectionResponseBytes = 8 << 20
)

// classBudget bounds the requests of one class, from their header until their handler returns.
//
// A request above the call or message limit is refused. Making it wait could
// deadlock, because the running handlers may be long polls or nested calls that
// depend on it. A request above the attachment limit waits, because that is the
// normal state when writers are faster than the disk.
type classBudget struct {
	callCount       atomic.Int64
	messageBytes    atomic.Int64
	attachmentBytes *semaphore.Weighted
	responseBytes   *semaphore.Weighted
}

func newClassBudgets() [classCount]*classBudget {
	return [classCount]*classBudget{
		ClassControl: {attachmentBytes: semaphore.NewWeighted(otherAttachmentBytes), responseBytes: semaphore.NewWeighted(otherResponseBytes)},
		ClassRequest: {attachmentBytes: semaphore.NewWeighted(otherAttachmentBytes), responseBytes: semaphore.NewWeighted(otherResponseBytes)},
		ClassRecord:  {attachmentBytes: semaphore.NewWeighted(otherAttachmentBytes), responseBytes: semaphore.NewWeighted(otherResponseBytes)},
		ClassBulk:    {attachmentBytes: semaphore.NewWeighted(bulkAttachmentBytes), responseBytes: semaphore.NewWeighted(bulkResponseBytes)},
	}
}

// admitCall reports whether the request is within the call and message limits. If so, releaseCall must follow.
func (b *classBudget) admitCall(header frameHeader) bool {
	callCount, messageBytes := b.callCount.Add(1), b.messageBytes.Add(int64(header.messageBytes))
	if callCount > maxCallCount || messageBytes > maxInProgressMessageBytes {
		b.releaseCall(header)
		return false
	}
	return true
}

func (b *classBudget) releaseCall(header frameHeader) {
	b.callCount.Add(-1)
	b.messageBytes.Add(-int64(header.messageBytes))
}
