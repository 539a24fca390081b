package rpc

import (
	"cmp"
	"fmt"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/nereidfs/nereid/internal/net/certificate"
)

// A client with a read-only credential, or with none, must not exhaust a server or fail the calls of
// others. Each of the two kinds has its own budgets, and a quota limits what one client takes of the budgets.
const (
	// These limits apply to the connections of one read-only credential together.
	maxReaderConnectionCount = 1024
	maxReaderCallCount       = 6 << 10
	maxReaderMessageBytes    = 4 * MaxReaderRequestBytes
	readerResponseBytes      = 2 * connectionResponseBytes
	// MaxReaderRequestBytes limits one request of a read-only credential. Its decoded form can be 75 times as large.
	MaxReaderRequestBytes = 1 << 20

	// These limits apply to one enrollment connection.
	maxEnrollmentCallCount    = 4
	maxEnrollmentMessageBytes = 4 << 10

	// maxRestrictedQueueLength is the number of unsent frames at which a server stops reading from such a client.
	maxRestrictedQueueLength = 16
)

// clientQuota bounds the requests of one restricted client, from their header until their response is written.
type clientQuota struct {
	callLimiter
	maxRequestBytes uint32
	// responseBytes replaces that of each connection.
	responseBytes [classCount]*semaphore.Weighted
	// connectionCount belongs to quotaTable.mutex.
	connectionCount int
}

func newClientQuota(maxCallCount, maxMessageBytes int64, maxRequestBytes uint32) *clientQuota {
	quota := &clientQuota{callLimiter: callLimiter{maxCallCount: maxCallCount, maxMessageBytes: maxMessageBytes}, maxRequestBytes: maxRequestBytes}
	for class := range quota.responseBytes {
		quota.responseBytes[class] = semaphore.NewWeighted(readerResponseBytes)
	}
	return quota
}

// quotaTable holds the quota of each read-only credential that has a connection.
type quotaTable struct {
	mutex  sync.Mutex
	quotas map[certificate.ID]*clientQuota
}

// addConnection returns the quota of identity. removeConnection must follow unless it fails.
func (t *quotaTable) addConnection(identity certificate.Identity) (*clientQuota, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.quotas[identity.ID] == nil {
		t.quotas[identity.ID] = newClientQuota(maxReaderCallCount, maxReaderMessageBytes, MaxReaderRequestBytes)
	}
	quota := t.quotas[identity.ID]
	if quota.connectionCount == maxReaderConnectionCount {
		return nil, fmt.Errorf("%v has %d connections to this node, which is the limit", identity, maxReaderConnectionCount)
	}
	quota.connectionCount++
	return quota, nil
}

func (t *quotaTable) removeConnection(id certificate.ID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.quotas[id].connectionCount--; t.quotas[id].connectionCount == 0 {
		delete(t.quotas, id)
	}
}

// restrictClient gives the connection the limits of peer.
func (c *serverConnection) restrictClient(peer certificate.Peer) (err error) {
	switch {
	case peer.IsEnrolling:
		c.quota = newClientQuota(maxEnrollmentCallCount, maxEnrollmentCallCount*maxEnrollmentMessageBytes, maxEnrollmentMessageBytes)
		c.budgets = &c.server.enrollmentBudgets
	case peer.Role == certificate.RoleReadOnly:
		if c.quota, err = c.server.readerQuotas.addConnection(peer.Identity); err != nil {
			return err
		}
		c.budgets, c.releaseQuota = &c.server.readerBudgets, func() { c.server.readerQuotas.removeConnection(peer.ID) }
	default:
		return nil
	}
	c.writer.limitQueueLength(maxRestrictedQueueLength)
	return nil
}

// checkRequestSize returns the cause for which the server does not read the request.
func (c *serverConnection) checkRequestSize(header frameHeader, method Method) error {
	maxMessageBytes, maxAttachmentBytes := cmp.Or(method.MaxRequestBytes, MaxMessageBytes), uint32(MaxAttachmentBytes)
	if c.quota != nil {
		maxMessageBytes, maxAttachmentBytes = min(maxMessageBytes, c.quota.maxRequestBytes), 0
	}
	if header.messageBytes > maxMessageBytes || header.attachmentBytes > maxAttachmentBytes {
		return fmt.Errorf("the request for %v has a message of %d bytes (limit %d) and an attachment of %d bytes (limit %d)",
			method, header.messageBytes, maxMessageBytes, header.attachmentBytes, maxAttachmentBytes)
	}
	return nil
}

// admitToQuota reports whether the call is within its client's quota. If so, releaseQuota must follow.
func (c *serverCall) admitToQuota() bool {
	quota := c.connection.quota
	return quota == nil || quota.acquire(max(c.handler.method.CallWeight, 1), c.header)
}

func (c *serverCall) releaseQuota() {
	if quota := c.connection.quota; quota != nil {
		quota.release(max(c.handler.method.CallWeight, 1), c.header)
	}
}

// getResponseShare returns the limit on the reserved responses of the call's client.
func (c *serverCall) getResponseShare() *semaphore.Weighted {
	if quota := c.connection.quota; quota != nil {
		return quota.responseBytes[c.handler.method.Class]
	}
	return c.connection.responseBytes
}
