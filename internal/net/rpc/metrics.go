package rpc

import (
	"sync/atomic"
	"time"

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

// CountServedBytes returns the bytes of the requests and responses of all calls that the server has answered.
func (s *Server) CountServedBytes() (byteCount uint64) {
	for index := range s.handlers {
		if handler := s.handlers[index].Load(); handler != nil {
			byteCount += handler.metrics.receivedBytes.Load() + handler.metrics.sentBytes.Load()
		}
	}
	return byteCount
}

// CountTransferredBytes returns the bytes that the server's sockets have sent and received. It excludes queued frames.
func (s *Server) CountTransferredBytes() uint64 { return s.transferredBytes.Load() }

// WriteMetrics writes the metrics of the calls that the server has answered.
func (s *Server) WriteMetrics(w metrics.Writer) {
	for index := range s.handlers {
		handler := s.handlers[index].Load()
		if handler == nil || handler.handleCall == nil && handler.batcher == nil {
			continue
		}
		name, measured := handler.method.Name, &handler.metrics
		w.WriteOperation("rpc", "RPC calls that the node served", name, &measured.calls)
		w.WriteCounter("rpc_received_bytes_total", "Bytes of RPC requests.", float64(measured.receivedBytes.Load()), "operation", name)
		w.WriteCounter("rpc_sent_bytes_total", "Bytes of RPC responses.", float64(measured.sentBytes.Load()), "operation", name)
	}
	w.WriteCounter("rpc_handshakes_total", "Handshakes that the node completed with clients and nodes.", float64(s.handshakeCount.Load()))
	w.WriteGauge("rpc_connections", "Open connections from clients and nodes.", float64(len(s.listConnections())))
}

// clientCounters counts the conclusions of a Client's failure detectors, and its bytes.
type clientCounters struct {
	suspicionCount, failureCount, transferredBytes atomic.Uint64
}

// CountTransferredBytes returns the bytes that the client's sockets have sent and received. It excludes queued frames.
func (c *Client) CountTransferredBytes() uint64 { return c.counters.transferredBytes.Load() }

// WriteMetrics writes the metrics of the Client's failure detectors.
func (c *Client) WriteMetrics(w metrics.Writer) {
	var maxDelay time.Duration
	for _, value := range c.peers.Range {
		maxDelay = max(maxDelay, value.(*peer).getDelay())
	}
	w.WriteCounter("rpc_peer_suspicions_total", "Times that calls were redirected from a peer that sent no bytes.", float64(c.counters.suspicionCount.Load()))
	w.WriteCounter("rpc_peer_failures_total", "Times that all connections to a peer were closed because it failed.", float64(c.counters.failureCount.Load()))
	w.WriteGauge("rpc_peer_delay_seconds", "Round-trip time that the slowest peer reaches repeatedly, or 0 if all peers are fast.", maxDelay.Seconds())
}
