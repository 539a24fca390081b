package rpc

import (
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// socketBufferBytes is the most that one system call transfers.
	socketBufferBytes = 256 << 10
	// initialOutputBytes holds most batches. Buffers of this size come from their pool without a lock.
	initialOutputBytes = 32 << 10
	// minResidentInputBytes holds most frames without an attachment.
	minResidentInputBytes = 2 << 10
	// readAheadThresholdBytes is the body length from which read-ahead saves system calls.
	readAheadThresholdBytes = 64 << 10
)

// errTransport distinguishes a failure of the network from a rejection by TLS.
var errTransport = errors.New("connection lost")

// socket lies between TLS and the network, and implements tlsrecord.Transport. One system call
// transfers many records. It takes its large buffers from the pool only during a transfer.
type socket struct {
	net.Conn

	// receiveCount and sendCount count the system calls that transferred bytes.
	receiveCount, sendCount atomic.Uint64
	// peerGreeting is the first greeting of the other side, or nil before it arrives.
	peerGreeting atomic.Pointer[wire.Greeting]

	// These fields belong to the reading goroutine.
	onReceive  func() // optional; runs after each system call that received bytes
	readsAhead bool
	// input holds the unread bytes. It is a part of readAheadBuffer, or of residentBuffer if that is nil.
	input           []byte
	readAheadBuffer *buffer.Buffer
	residentBuffer  []byte

	// buffersWrites is set after the handshake. From then on the output waits for takeOutput, and no write blocks.
	buffersWrites bool
	output        *buffer.Buffer
}

// Read replaces PeekInput on a connection without TLS.
func (s *socket) Read(destination []byte) (int, error) { return s.receive(destination) }

func (s *socket) PeekInput(minLength int) ([]byte, error) {
	if len(s.input) < minLength {
		s.moveInput(minLength)
	}
	for len(s.input) < minLength {
		receivedBytes, err := s.receive(s.input[len(s.input):cap(s.input)])
		if err != nil {
			return nil, err
		}
		s.input = s.input[:len(s.input)+receivedBytes]
	}
	return s.input, nil
}

func (s *socket) DiscardInput(length int) { s.input = s.input[length:] }

// moveInput moves the unread bytes to the start of a buffer of at least minCapacity bytes.
func (s *socket) moveInput(minCapacity int) {
	if s.readsAhead {
		if s.readAheadBuffer == nil {
			s.readAheadBuffer = buffer.AllocateOnHeap(socketBufferBytes)
		}
		s.input = append(s.readAheadBuffer.Bytes()[:0], s.input...)
		return
	}
	if len(s.residentBuffer) < minCapacity {
		s.residentBuffer = make([]byte, max(2*minCapacity, minResidentInputBytes))
	}
	s.input = append(s.residentBuffer[:0], s.input...)
	s.readAheadBuffer.Release()
	s.readAheadBuffer = nil
}

func (s *socket) receive(destination []byte) (int, error) {
	receivedBytes, err := s.Conn.Read(destination)
	if receivedBytes == 0 {
		return 0, wrapTransportError(err)
	}
	s.receiveCount.Add(1)
	if s.onReceive != nil {
		s.onReceive()
	}
	return receivedBytes, nil
}

func (s *socket) Write(data []byte) (int, error) {
	if !s.buffersWrites {
		return len(data), s.send(data)
	}
	output, err := s.ExtendOutput(len(data))
	return copy(output, data), err
}

func (s *socket) ExtendOutput(length int) ([]byte, error) {
	if s.output == nil {
		s.output = buffer.AllocateOnHeap(initialOutputBytes)
		s.output.Resize(0)
	}
	offset := len(s.output.Bytes())
	if offset+length > socketBufferBytes {
		return nil, io.ErrShortBuffer
	}
	if initial := s.output; offset+length > cap(initial.Bytes()) {
		s.output = buffer.AllocateOnHeap(socketBufferBytes)
		copy(s.output.Bytes(), initial.Bytes())
		initial.Release()
	}
	s.output.Resize(offset + length)
	return s.output.Bytes()[offset:], nil
}

func (s *socket) CommitOutput() error {
	if s.buffersWrites {
		return nil
	}
	output := s.takeOutput()
	defer output.Release()
	return s.send(output.Bytes())
}

// takeOutput returns what Write has buffered, or nil. The caller sends and releases it.
func (s *socket) takeOutput() *buffer.Buffer {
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
	s.sendCount.Add(1)
	return nil
}

func (s *socket) trySend(data []byte) int {
	sentBytes := tryWrite(s.Conn, data)
	if sentBytes > 0 {
		s.sendCount.Add(1)
	}
	return sentBytes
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
