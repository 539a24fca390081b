package rpc

const (
	BulkAttachmentBytes = bulkAttachmentBytes
	ServerResponseBytes = bulkResponseBytes
	MaxQueueBytes       = maxQueueBytes
	MaxAnonymousCount   = maxAnonymousCount
	MaxReaderCallCount  = maxReaderCallCount
)

// SetMaxCallCount lowers the limit of each class, because the race detector needs gigabytes for maxCallCount goroutines.
func (s *Server) SetMaxCallCount(callCount int64) {
	for _, budget := range s.budgets {
		budget.calls.callCount.Add(maxCallCount - callCount)
	}
}

// AreBudgetsUnused reports whether every request has returned its reservation. The Server must be closed.
func (s *Server) AreBudgetsUnused() bool {
	for class, attachmentBytes := range [classCount]int64{otherAttachmentBytes, otherAttachmentBytes, otherAttachmentBytes, bulkAttachmentBytes} {
		budget := s.budgets[class]
		if budget.calls.callCount.Load()+budget.longPolls.callCount.Load() != 0 || budget.calls.messageBytes.Load()+budget.longPolls.messageBytes.Load() != 0 || !budget.attachmentBytes.TryAcquire(attachmentBytes) {
			return false
		}
	}
	return s.budgets[ClassBulk].responseBytes.TryAcquire(bulkResponseBytes) && s.budgets[ClassRequest].responseBytes.TryAcquire(otherResponseBytes)
}

// CountConnections returns the number of accepted connections that are open.
func (s *Server) CountConnections() int {
	return len(s.listConnections())
}

// CountQueuedBytes returns the memory of the unsent frames of all connections.
func (s *Server) CountQueuedBytes() (byteCount int) {
	for _, connection := range s.listConnections() {
		connection.writer.mutex.Lock()
		byteCount += connection.writer.queuedBytes
		connection.writer.mutex.Unlock()
	}
	return byteCount
}

// CountHandshakes returns the number of completed handshakes.
func (s *Server) CountHandshakes() uint64 { return s.handshakeCount.Load() }

// BlockHandshakes occupies every permit until resume, as the handshakes of earlier clients would.
func (s *Server) BlockHandshakes() (resume func()) {
	var permitCount int64
	for s.handshakes.permits.TryAcquire(1) {
		permitCount++
	}
	return func() { s.handshakes.permits.Release(permitCount) }
}
