package rpc

import (
	"sync/atomic"

	"github.com/nereidfs/nereid/internal/base/metrics"
)

// methodMetrics measures the calls of one method in a server. It excludes one-way messages.
type methodMetrics struct {
	calls                    metrics.Operation
	receivedBytes, sentBytes atomic.Uint64
}

// recordBytes counts the request of c and its response.
func (c *serverCall) recordBytes(response outgoingFrame) {
	receivedBytes := uint64(headerBytes + c.header.messageBytes + c.header.attachmentBytes)
	sentBytes := uint64(len(response.encoded.Bytes()) + len(response.attachment.Bytes()))
	c.handler.metrics.receivedBytes.Add(receivedBytes)
	c.handler.metrics.sentBytes.Add(sentBytes)
	traffic := &c.connection.traffic
	traffic.callCount.Add(1)
	traffic.receivedBytes.Add(receivedBytes)
	traffic.sentBytes.Add(sentBytes)
}

// WriteMetrics writes the metrics of the calls that the server has answered.
func (s *Server) WriteMetrics(w metrics.Writer) {
	for index := range s.handlers {
		handler := s.handlers[index].Load()
		if handler == nil || handler.handleCall == nil {
			continue
		}
		name, measured := handler.method.Name, &handler.metrics
		w.WriteOperation("rpc", "RPC calls that the node served", name, &measured.calls)
		w.WriteCounter("rpc_received_bytes_total", "Bytes of RPC requests.", float64(measured.receivedBytes.Load()), "operation", name)
		w.WriteCounter("rpc_sent_bytes_total", "Bytes of RPC responses.", float64(measured.sentBytes.Load()), "operation", name)
	}
	w.WriteGauge("rpc_connections", "Open connections from clients and nodes.", float64(len(s.listConnections())))
}
