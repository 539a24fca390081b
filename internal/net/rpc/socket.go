package rpc

import (
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// socketBufferBytes is the most that one system call transfers.
	socketBufferBytes = 256 << 10
	// initialOutputBytes holds most batches. Buffers of this size come from their pool without a lock.
	initialOutputBytes = 32 << 10
	// readAheadThresholdBytes is the body length from which read-ahead saves system calls.
	readAheadThresholdBytes = 64 << 10
)

// errTransport distinguishes a failure of the network from a rejection by TLS.
var errTransport = errors.New("connection lost")

// socket lies between TLS and the network. crypto/tls makes one system call for
// each 16 KiB record; socket joins them. It takes its buffers from the pool only
// during a transfer, so an idle connection has none.
type socket struct {
	net.Conn

	// receiveCount and sendCount count the system calls that transferred bytes.
	receiveCount, sendCount atomic.Uint64
	// transferredBytes is optional. All connections of a Client or a Server share one.
	transferredBytes *atomic.Uint64
	// peerGreeting is the first greeting of the other side, or nil before it arrives.
	peerGreeting atomic.Pointer[wire.Greeting]

	// These fields belong to the reading goroutine.
	onReceive   func() // optional; runs after each system call that received bytes
	readsAhead  bool
	input       *buffer.Buffer
	inputOffset int

	// These fields serve the handshake (handshake_queue.go). Both functions are optional.
	expectsQueueNotices bool
	onQueueState        func(isQueued bool)
	beforeTransfer      func()

	// buffersWrites is set after the handshake. From then on Write never blocks,
	// so no goroutine waits for the network while it holds a mutex of tls.Conn.
	buffersWrites bool
	// outputMutex is needed because the reading goroutine writes TLS alerts.
	outputMutex sync.Mutex
	output      *buffer.Buffer
}

func (s *socket) Read(destination []byte) (int, error) {
	if s.expectsQueueNotices {
		return s.skipQueueNotices(destination)
	}
	if s.input == nil {
		if s.beforeTransfer != nil {
			s.beforeTransfer()
		}
		if !s.readsAhead || len(destination) >= readAheadThresholdBytes {
			return s.receive(destination)
		}
		input := buffer.AllocateOnHeap(socketBufferBytes)
		receivedBytes, err := s.receive(input.Bytes())
		if err != nil {
			input.Release()
			return 0, err
		}
		input.Resize(receivedBytes)
		s.input, s.inputOffset = input, 0
	}
	copiedBytes := copy(destination, s.input.Bytes()[s.inputOffset:])
	s.inputOffset += copiedBytes
	if s.inputOffset == len(s.input.Bytes()) {
		s.input.Release()
		s.input = nil
	}
	return copiedBytes, nil
}

func (s *socket) receive(destination []byte) (int, error) {
	receivedBytes, err := s.Conn.Read(destination)
	if receivedBytes == 0 {
		return 0, wrapTransportError(err)
	}
	s.recordTransfer(&s.receiveCount, receivedBytes)
	if s.onReceive != nil {
		s.onReceive()
	}
	return receivedBytes, nil
}

func (s *socket) Write(data []byte) (int, error) {
	if !s.buffersWrites {
		if s.beforeTransfer != nil {
			s.beforeTransfer()
		}
		return len(data), s.send(data)
	}
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	if s.output == nil {
		s.output = buffer.AllocateOnHeap(initialOutputBytes)
		s.output.Resize(0)
	}
	offset := len(s.output.Bytes())
	if offset+len(data) > socketBufferBytes {
		return 0, io.ErrShortBuffer
	}
	if initial := s.output; offset+len(data) > cap(initial.Bytes()) {
		s.output = buffer.AllocateOnHeap(socketBufferBytes)
		copy(s.output.Bytes(), initial.Bytes())
		initial.Release()
	}
	s.output.Resize(offset + len(data))
	return copy(s.output.Bytes()[offset:], data), nil
}

// takeOutput returns what Write has buffered, or nil. The caller sends and releases it.
func (s *socket) takeOutput() *buffer.Buffer {
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	output := s.output
	s.output = nil
	return output
}

func (s *socket) send(data []byte) error {
	if len(data) == 0 {
		return nil
	}
	if _, err := s.Conn.Write(data); err != nil {
		return wrapTransportError(err)
	}
	s.recordTransfer(&s.sendCount, len(data))
	return nil
}

func (s *socket) trySend(data []byte) int {
	sentBytes := tryWrite(s.Conn, data)
	if sentBytes > 0 {
		s.recordTransfer(&s.sendCount, sentBytes)
	}
	return sentBytes
}

func (s *socket) recordTransfer(callCount *atomic.Uint64, byteCount int) {
	callCount.Add(1)
	if s.transferredBytes != nil {
		s.transferredBytes.Add(uint64(byteCount))
	}
}

// wrapTransportError keeps only the text of err. The filesystem would otherwise
// mistake a socket's io.EOF or errno for the result of a file operation.
func wrapTransportError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, io.EOF):
		return fmt.Errorf("%w: closed by the peer", errTransport)
	default:
		return fmt.Errorf("%w: %s", errTransport, err.Error())
	}
}
