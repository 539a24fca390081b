package rpc

import (
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

// Each class of a Server has these limits on the requests in progress.
const (
	maxCallCount              = 32 << 10
	maxInProgressMessageBytes = 4 * MaxMessageBytes
	restrictedMessageBytes    = 4 * maxReaderMessageBytes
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
	// Long polls can be idle for hours, so they take no room from the other calls.
	calls, longPolls callLimiter
	attachmentBytes  *semaphore.Weighted
	responseBytes    *semaphore.Weighted
	responseActivity responseActivity
}

func newClassBudgets(maxMessageBytes int64) (budgets [classCount]*classBudget) {
	for class := range classCount {
		var attachmentBytes, responseBytes int64 = otherAttachmentBytes, otherResponseBytes
		if class == ClassBulk {
			attachmentBytes, responseBytes = bulkAttachmentBytes, bulkResponseBytes
		}
		budgets[class] = &classBudget{
			calls:           callLimiter{maxCallCount: maxCallCount, maxMessageBytes: maxMessageBytes},
			longPolls:       callLimiter{maxCallCount: maxCallCount, maxMessageBytes: maxMessageBytes},
			attachmentBytes: semaphore.NewWeighted(attachmentBytes),
			responseBytes:   semaphore.NewWeighted(responseBytes),
		}
	}
	return budgets
}

func (b *classBudget) getLimiter(method Method) *callLimiter {
	if method.IsLongPoll && !method.IsOnePerClient {
		return &b.longPolls
	}
	return &b.calls
}

// callLimiter counts requests and the bytes of their messages.
type callLimiter struct {
	maxCallCount, maxMessageBytes int64
	callCount, messageBytes       atomic.Int64
	// successCount counts the calls that have returned a response to a client that still waited for it.
	successCount atomic.Uint64
}

// acquire reports whether a request that counts as weight calls is within the limits. If so, release must follow.
func (l *callLimiter) acquire(weight int64, header frameHeader) bool {
	callCount, messageBytes := l.callCount.Add(weight), l.messageBytes.Add(int64(header.messageBytes))
	if callCount > l.maxCallCount || messageBytes > l.maxMessageBytes {
		l.release(weight, header)
		return false
	}
	return true
}

func (l *callLimiter) release(weight int64, header frameHeader) {
	l.callCount.Add(-weight)
	l.messageBytes.Add(-int64(header.messageBytes))
}
