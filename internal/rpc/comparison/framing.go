package main

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"sync"

	"github.com/nereidfs/nereid/internal/buffer"
)

// bufferedSocket lies below TLS and joins many records into one system call.
type bufferedSocket struct {
	net.Conn
	reader *bufio.Reader
	writer *bufio.Writer // nil during the handshake
}

func (s *bufferedSocket) Read(data []byte) (int, error) { return s.reader.Read(data) }

func (s *bufferedSocket) Write(data []byte) (int, error) {
	if s.writer == nil {
		return s.Conn.Write(data)
	}
	return s.writer.Write(data)
}

type frame struct {
	callID uint32
	data   []byte
}

// framedConnection carries frames of a 4-byte call ID, a 4-byte length and data.
type framedConnection struct {
	socket *bufferedSocket
	writer *bufio.Writer
	reader *tls.Conn

	mutex     sync.Mutex
	queue     []frame
	isWriting bool
}

func newFramedConnection(raw net.Conn, wrap func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) *framedConnection {
	socket := &bufferedSocket{Conn: raw, reader: bufio.NewReaderSize(raw, socketIOBytes)}
	secure := wrap(socket, config)
	checkError(secure.Handshake())
	socket.writer = bufio.NewWriterSize(raw, socketIOBytes)
	return &framedConnection{socket: socket, writer: bufio.NewWriterSize(secure, 16<<10), reader: secure}
}

func (c *framedConnection) writeFrame(next frame) {
	c.mutex.Lock()
	c.queue = append(c.queue, next)
	wasWriting := c.isWriting
	c.isWriting = true
	c.mutex.Unlock()
	if !wasWriting {
		c.writeQueue()
	}
}

func (c *framedConnection) writeQueue() {
	c.mutex.Lock()
	batch := c.queue
	c.queue = nil
	c.mutex.Unlock()
	for _, next := range batch {
		header := binary.LittleEndian.AppendUint32(c.writer.AvailableBuffer(), next.callID)
		requireValue(c.writer.Write(binary.LittleEndian.AppendUint32(header, uint32(len(next.data)))))
		requireValue(c.writer.Write(next.data))
	}
	checkError(c.writer.Flush())
	checkError(c.socket.writer.Flush())
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isWriting = len(c.queue) > 0; c.isWriting {
		go c.writeQueue()
	}
}

func (c *framedConnection) readFrames(visit func(callID uint32, data *buffer.Buffer)) {
	header := make([]byte, 8)
	for {
		requireValue(io.ReadFull(c.reader, header))
		data := buffer.Allocate(int(binary.LittleEndian.Uint32(header[4:])))
		requireValue(io.ReadFull(c.reader, data.Bytes()))
		visit(binary.LittleEndian.Uint32(header), data)
	}
}

func serveFraming(listener net.Listener, config *tls.Config) {
	for {
		connection := newFramedConnection(requireValue(listener.Accept()), tls.Server, config)
		go connection.readFrames(func(callID uint32, request *buffer.Buffer) {
			go func() {
				defer request.Release()
				connection.writeFrame(frame{callID, binary.LittleEndian.AppendUint32(nil, computeChecksum(request.Bytes()))})
			}()
		})
	}
}

func dialFraming(address string, config *tls.Config) callFunc {
	connection := newFramedConnection(requireValue(net.Dial("tcp", address)), tls.Client, config)
	var mutex sync.Mutex
	var lastCallID uint32
	results := map[uint32]chan uint32{}
	go connection.readFrames(func(callID uint32, response *buffer.Buffer) {
		mutex.Lock()
		defer mutex.Unlock()
		results[callID] <- binary.LittleEndian.Uint32(response.Bytes())
		delete(results, callID)
		response.Release()
	})
	return func(request []byte) uint32 {
		result := make(chan uint32, 1)
		mutex.Lock()
		lastCallID++
		callID := lastCallID
		results[callID] = result
		mutex.Unlock()
		connection.writeFrame(frame{callID, request})
		return <-result
	}
}
