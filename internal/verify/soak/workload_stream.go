package soak

import (
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/verify/soak/history"
)

const (
	// maxStreamLength spans two checkpoints of a delegation.
	maxStreamLength     = 10 * mebibyte
	maxStreamWriteCount = 600
	maxStreamDuration   = 8 * time.Second
	// streamIdlePause outlasts the time after which a delegation is returned.
	streamIdlePause = 1500 * time.Millisecond
)

// streamRound has one client extend a file in small writes, which gets it a delegation. Its own mount reads the
// end of the file, another calls stat, and a third opens and reads it at a random moment, which revokes.
type streamRound struct {
	*round
	writes, observations recorder[history.StreamCall]
	// maxSize is the size after the last write that has begun.
	maxSize    atomic.Int64
	isFinished atomic.Bool
}

func executeStream(r *round) outcome {
	s := &streamRound{round: r}
	clients := r.newClients(3)
	writer := clients[0]
	descriptor, isOpen := writer.open(fileName, unix.O_RDWR|unix.O_CREAT|writer.random.IntN(2)*unix.O_APPEND)
	if !isOpen {
		return outcome{}
	}
	defer writer.close(descriptor)
	ownReader := r.newClient(writer.mountIndex)
	ownReader.creationTime = writer.creationTime
	tasks := []func(){
		func() { s.writeStream(writer, descriptor) },
		func() {
			s.repeatObservation(ownReader, func(c *client) bool { return s.readEnd(c, descriptor, 64*kibibyte) })
		},
		func() { s.repeatObservation(clients[1], s.statFile) },
		func() {
			for deadline := time.Now().Add(drawLogUniform(clients[2].random, maxStreamDuration/50, 4*maxStreamDuration)); !s.isFinished.Load() && time.Now().Before(deadline); {
				time.Sleep(pollPause)
			}
			s.openAndRead(clients[2], 256*kibibyte)
		},
	}
	runConcurrently(len(tasks), func(index int) { tasks[index]() })
	return outcome{verify: s.verify, sizeBytes: int(s.maxSize.Load())}
}

func (s *streamRound) writeStream(c *client, descriptor int) {
	defer s.isFinished.Store(true)
	buffer, startTime := make([]byte, drawLogUniform(c.random, 400, mebibyte)), time.Now()
	for size := 0; len(s.writes.operations) < maxStreamWriteCount && size < maxStreamLength && time.Since(startTime) < maxStreamDuration; {
		if draw := c.random.IntN(1000); draw == 0 {
			time.Sleep(streamIdlePause)
		} else if draw < 300 {
			c.pause(pollPause)
		}
		data := buffer[:drawLogUniform(c.random, len(buffer)/4, len(buffer))]
		s.content.Fill(data, int64(size))
		s.maxSize.Add(int64(len(data)))
		call := c.record("pwrite", func() error { return c.write(descriptor, data, size) })
		size += len(data)
		if s.writes.add(history.StreamCall{Call: call, Size: int64(size)}); !c.expectSuccess("pwrite", call) {
			return
		}
	}
}

func (s *streamRound) repeatObservation(c *client, observe func(*client) bool) {
	for maxPause := drawLogUniform(c.random, pollPause, time.Second); !s.isFinished.Load(); c.pause(maxPause) {
		observe(c)
	}
}

func (s *streamRound) statFile(c *client) bool {
	var status unix.Stat_t
	call := c.record("stat", func() error { return unix.Stat(c.getPath(fileName), &status) })
	if call.Err == nil {
		s.observations.add(history.StreamCall{Call: call, Size: status.Size, ModifyTime: status.Mtim.Nano()})
	}
	return c.expectSuccess("stat", call)
}

// readEnd verifies about the last byteCount bytes with one read, and reports whether that reached the end of the file.
func (s *streamRound) readEnd(c *client, descriptor, byteCount int) bool {
	maxSize := int(s.maxSize.Load())
	offset := max(maxSize-byteCount, 0)
	length := maxSize - offset + 64*kibibyte
	data, isPrefix, call := c.read(descriptor, offset, length)
	if !c.expectSuccess("pread", call) {
		return false
	}
	size, isAtEnd := int64(offset+len(data)), !isPrefix && len(data) < length
	if err := s.content.GetSpan(0, size).VerifyBytes(data, int64(offset)); err != nil {
		s.addViolation(fmt.Errorf("read %v at offset %d: %w", call, offset, err))
	}
	// A read that begins beyond the end does not show where that is.
	if isAtEnd && (offset == 0 || len(data) > 0) {
		s.observations.add(history.StreamCall{Call: call, Size: size})
	}
	return isAtEnd
}

func (s *streamRound) openAndRead(c *client, byteCount int) bool {
	descriptor, isOpen := c.open(fileName, unix.O_RDONLY)
	if !isOpen {
		return false
	}
	defer c.close(descriptor)
	return s.readEnd(c, descriptor, byteCount)
}

func (s *streamRound) verify(c *client) bool {
	if !s.statFile(c) || !s.openAndRead(c, int(s.maxSize.Load())) {
		return false
	}
	s.addViolation(history.CheckStream(s.writes.operations, s.observations.operations))
	return true
}
