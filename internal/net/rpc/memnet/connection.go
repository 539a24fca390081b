package memnet

import (
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
)

// windowBytes bounds the unread bytes in each direction of a connection.
const windowBytes = 1 << 20

// packetBytes is the length of the segments of a connection with a limited bandwidth.
const packetBytes = 8 << 10

// segment is one write in transit. A segment without data is the end of the stream.
type segment struct {
	data        *buffer.Buffer
	offset      int
	arrivalTime time.Time
}

// connection is one end of a byte stream.
type connection struct {
	endpoint *Endpoint
	address  memoryAddress
	remote   *connection
	// changed is signaled when a read or a write at this end may be able to continue.
	changed *sync.Cond

	// incoming is read in order, so jitter never reorders bytes.
	incoming      []segment
	incomingBytes int
	isClosed      bool
	isReset       bool
	// lastSendTime is when the last write will have left a connection with a limited bandwidth.
	lastSendTime time.Time
}

func newConnectionLocked(endpoint *Endpoint, address memoryAddress) *connection {
	result := &connection{endpoint: endpoint, address: address, changed: sync.NewCond(&endpoint.network.mutex)}
	endpoint.network.connections[result] = struct{}{}
	return result
}

func (c *connection) getErrorLocked() error {
	switch {
	case c.isClosed:
		return net.ErrClosed
	case c.isReset:
		return syscall.ECONNRESET
	default:
		return nil
	}
}

func (c *connection) Read(destination []byte) (int, error) {
	network := c.endpoint.network
	network.mutex.Lock()
	defer network.mutex.Unlock()
	for {
		switch err := c.getErrorLocked(); {
		case err != nil:
			return 0, err
		case len(c.incoming) == 0 || network.isBlockedLocked(c.remote.endpoint, c.endpoint):
			c.changed.Wait()
		case network.isTooLargeLocked(c.remote.endpoint, c.endpoint, len(c.incoming[0].data.Bytes())):
			c.changed.Wait()
		case time.Now().Before(c.incoming[0].arrivalTime):
			network.waitLocked(c.changed, c.incoming[0].arrivalTime)
		case c.incoming[0].data == nil:
			return 0, io.EOF
		default:
			return c.consumeLocked(destination), nil
		}
	}
}

func (c *connection) consumeLocked(destination []byte) int {
	first := &c.incoming[0]
	copiedBytes := copy(destination, first.data.Bytes()[first.offset:])
	if first.offset += copiedBytes; first.offset == len(first.data.Bytes()) {
		first.data.Release()
		first.data = nil
		c.incoming = c.incoming[1:]
	}
	if c.incomingBytes >= c.remote.getWindowBytesLocked() {
		c.remote.changed.Broadcast()
	}
	c.incomingBytes -= copiedBytes
	return copiedBytes
}

func (c *connection) Write(data []byte) (int, error) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	for writtenBytes := 0; ; c.changed.Wait() {
		acceptedBytes, err := c.writeLocked(data[writtenBytes:])
		if writtenBytes += acceptedBytes; err != nil || writtenBytes == len(data) {
			return writtenBytes, err
		}
	}
}

// TryWrite implements rpc.NonblockingWriter.
func (c *connection) TryWrite(data []byte) int {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	acceptedBytes, _ := c.writeLocked(data)
	return acceptedBytes
}

// writeLocked transmits the prefix of data that fits in the window.
func (c *connection) writeLocked(data []byte) (int, error) {
	if err := c.getErrorLocked(); err != nil {
		return 0, err
	}
	if c.remote.isClosed && !c.endpoint.network.isBlockedLocked(c.remote.endpoint, c.endpoint) {
		return 0, syscall.EPIPE
	}
	acceptedBytes := min(len(data), max(c.getWindowBytesLocked()-c.remote.incomingBytes, 0))
	segmentBytes := windowBytes
	if c.getBandwidthLocked() > 0 || c.findSharedLinkLocked() != nil {
		segmentBytes = packetBytes
	}
	for part := range slices.Chunk(data[:acceptedBytes], segmentBytes) {
		content := buffer.Allocate(len(part))
		copy(content.Bytes(), part)
		c.transmitLocked(content)
	}
	c.endpoint.sentBytes += int64(acceptedBytes)
	return acceptedBytes, nil
}

// getWindowBytesLocked limits what c has written and its peer has not read.
func (c *connection) getWindowBytesLocked() int {
	if c.findSharedLinkLocked() != nil {
		return sharedWindowBytes
	}
	return windowBytes
}

func (c *connection) getBandwidthLocked() int {
	bandwidths := c.endpoint.network.bandwidths
	return max(bandwidths[c.endpoint.name], bandwidths[c.remote.endpoint.name])
}

func (c *connection) transmitLocked(data *buffer.Buffer) {
	sendTime := time.Now()
	if bandwidth := c.getBandwidthLocked(); bandwidth > 0 {
		sendTime = sendTime.Add(max(time.Until(c.lastSendTime), 0) + time.Duration(len(data.Bytes()))*time.Second/time.Duration(bandwidth))
		c.lastSendTime = sendTime
	}
	if shared := c.findSharedLinkLocked(); shared != nil && len(data.Bytes()) > maxUnqueuedBytes {
		sendTime = sendTime.Add(time.Until(shared.queueSegment(len(data.Bytes()))))
	}
	arrivalTime := sendTime.Add(c.endpoint.network.drawLatencyLocked(c.endpoint, c.remote.endpoint))
	c.remote.incoming = append(c.remote.incoming, segment{data: data, arrivalTime: arrivalTime})
	c.remote.incomingBytes += len(data.Bytes())
	c.remote.changed.Broadcast()
}

func (c *connection) Close() error {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	c.closeLocked()
	return nil
}

// closeLocked leaves the bytes that this end has written in transit.
func (c *connection) closeLocked() {
	if c.isClosed {
		return
	}
	c.isClosed, c.incoming = true, nil
	delete(c.endpoint.network.connections, c)
	c.changed.Broadcast()
	c.transmitLocked(nil)
}

func (c *connection) LocalAddr() net.Addr { return c.address }

func (c *connection) RemoteAddr() net.Addr { return c.remote.address }

// Package rpc interrupts I/O with Close, so connections do not support deadlines.

func (*connection) SetDeadline(time.Time) error { return os.ErrNoDeadline }

func (*connection) SetReadDeadline(time.Time) error { return os.ErrNoDeadline }

func (*connection) SetWriteDeadline(time.Time) error { return os.ErrNoDeadline }
