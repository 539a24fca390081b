package rpc

import "context"

// ReserveResponse waits until the server has memory for a response of length
// bytes, and holds it until the response is written. A handler calls it before
// it allocates a large response. It first releases any earlier reservation, and
// does nothing if ctx is not derived from the context of a handler.
func ReserveResponse(ctx context.Context, length int) error {
	call, isHandler := ctx.Value(serverCallKey{}).(*serverCall)
	if !isHandler {
		return nil
	}
	call.releaseResponse()
	responseBytes := int64(min(length, MaxAttachmentBytes))
	if err := call.acquireResponseBytes(ctx, call.getResponseShare(), getConnectionShare(responseBytes)); err != nil {
		return err
	}
	if err := call.acquireResponseBytes(ctx, call.budget.responseBytes, responseBytes); err != nil {
		call.getResponseShare().Release(getConnectionShare(responseBytes))
		return err
	}
	call.responseBytes = responseBytes
	return nil
}

// GrowResponse raises the reservation to length bytes, if that needs no wait.
// Otherwise the handler must drop what it has built before it calls ReserveResponse.
func GrowResponse(ctx context.Context, length int) bool {
	call, isHandler := ctx.Value(serverCallKey{}).(*serverCall)
	responseBytes := int64(min(length, MaxAttachmentBytes))
	if !isHandler || responseBytes <= call.responseBytes {
		return true
	}
	connectionGrowth := getConnectionShare(responseBytes) - getConnectionShare(call.responseBytes)
	if !call.getResponseShare().TryAcquire(connectionGrowth) {
		return false
	}
	if !call.budget.responseBytes.TryAcquire(responseBytes - call.responseBytes) {
		call.getResponseShare().Release(connectionGrowth)
		return false
	}
	call.responseBytes = responseBytes
	return true
}

func getConnectionShare(responseBytes int64) int64 {
	return min(responseBytes, connectionResponseBytes)
}

func (c *serverCall) releaseResponse() {
	if c.responseBytes > 0 {
		c.budget.responseBytes.Release(c.responseBytes)
		c.getResponseShare().Release(getConnectionShare(c.responseBytes))
		c.responseBytes = 0
	}
}
