package rpc

import (
	"errors"
	"net"
	"os"
	"syscall"
	"time"
)

// maxBatchDelay limits how long received bytes stay unread, and so are no proof of liveness.
const maxBatchDelay = tickInterval / 5

var experiment = os.Getenv("X")

// batchReader is an optional interface of a Network's connections.
type batchReader interface {
	// readBatch is Read for a stream that will deliver at least expectedBytes. If it has to wait, it waits
	// up to maxBatchDelay for all of them, because a wakeup for each packet costs more than its decryption.
	readBatch(destination []byte, expectedBytes int) (int, error)
}

func readBatch(connection net.Conn, destination []byte, expectedBytes int) (int, error) {
	if expectedBytes >= readAheadThresholdBytes && (experiment == "l" || experiment == "lc") {
		if reader, ok := connection.(batchReader); ok {
			return reader.readBatch(destination, min(expectedBytes, socketBufferBytes))
		}
	}
	return connection.Read(destination)
}

func (c *tcpConnection) readBatch(destination []byte, expectedBytes int) (int, error) {
	// These calls fail only for a closed connection, which the read reports.
	_ = c.SetReadDeadline(time.Now().Add(maxBatchDelay))
	receivedBytes, err := c.readAboveWatermark(destination, expectedBytes)
	_ = c.SetReadDeadline(time.Time{})
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return c.Read(destination)
	}
	return receivedBytes, err
}

// setLowWatermark sets the number of received bytes that wake the reader. 0 means any.
func (c *tcpConnection) setLowWatermark(descriptor uintptr, byteCount int) {
	if byteCount != c.lowWatermark && syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, byteCount) == nil {
		c.lowWatermark = byteCount
	}
}

func setCork(connection net.Conn, value int) {
	if experiment != "c" && experiment != "lc" {
		return
	}
	switch connection := connection.(type) {
	case *tcpConnection:
		_ = connection.raw.Control(func(d uintptr) { _ = syscall.SetsockoptInt(int(d), syscall.IPPROTO_TCP, syscall.TCP_CORK, value) })
	case *isolatingConnection:
		setCork(connection.Conn, value)
	}
}
