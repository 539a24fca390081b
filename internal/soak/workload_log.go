package soak

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/soak/history"
)

const (
	appenderCount      = 6
	logReaderCount     = 2
	appendsPerClient   = 30
	logPause           = 150 * time.Millisecond
	maxRecordLength    = 2 * mebibyte
	maxLogReadsPerTail = 200
)

// logRound appends records to one file from every mount, while readers follow its end.
type logRound struct {
	*round
	appends recorder[history.Append]
	reads   recorder[history.LogRead]
	// maxLength is the total length of the appends that have started.
	maxLength       atomic.Int64
	activeAppenders atomic.Int64
}

// logTail is the position of a reader.
type logTail struct {
	offset   int
	writeIDs []uint32
}

func executeLog(r *round) outcome {
	l := &logRound{round: r}
	clients := r.newClients(appenderCount + logReaderCount)
	descriptor, isOpen := clients[0].open(fileName, unix.O_RDONLY|unix.O_CREAT)
	if !isOpen {
		return outcome{}
	}
	clients[0].close(descriptor)
	l.activeAppenders.Store(appenderCount)
	runConcurrently(len(clients), func(index int) {
		if index < appenderCount {
			l.appendRecords(clients[index])
		} else {
			l.followLog(clients[index])
		}
	})
	return outcome{verify: l.verify, sizeBytes: int(l.maxLength.Load())}
}

func (l *logRound) appendRecords(c *client) {
	defer l.activeAppenders.Add(-1)
	descriptor, isOpen := c.open(fileName, unix.O_WRONLY|unix.O_APPEND)
	if !isOpen {
		return
	}
	defer c.close(descriptor)
	for range appendsPerClient {
		c.pause(logPause)
		record := make([]byte, drawLogUniform(c.random, 2*history.HeaderLength, 4*kibibyte))
		if c.random.IntN(25) == 0 {
			record = make([]byte, drawLogUniform(c.random, 64*kibibyte, maxRecordLength))
		}
		writeID := l.lastWriteID.Add(1)
		l.pattern.FillBlock(record, writeID, 0)
		l.maxLength.Add(int64(len(record)))
		call := c.record("append", func() error { return c.write(descriptor, record, 0) })
		l.appends.add(history.Append{Call: call, WriteID: writeID})
		if !c.expectSuccess("append", call) && isMountDead(call) {
			return
		}
	}
}

func (l *logRound) followLog(c *client) {
	descriptor, isOpen := c.open(fileName, unix.O_RDONLY)
	if !isOpen {
		return
	}
	defer c.close(descriptor)
	var tail logTail
	for readCount := 0; readCount < maxLogReadsPerTail && l.activeAppenders.Load() > 0; readCount++ {
		c.pause(logPause)
		l.readToEnd(c, descriptor, &tail)
	}
}

// readToEnd advances tail with one read, and reports whether that reached the end of the log.
func (l *logRound) readToEnd(c *client, descriptor int, tail *logTail) bool {
	length := max(0, int(l.maxLength.Load())-tail.offset) + 64*kibibyte
	data, isPrefix, call := c.read(descriptor, tail.offset, length)
	if !c.expectSuccess("pread", call) {
		return false
	}
	isAtEnd := !isPrefix && len(data) < length
	writeIDs, decodedLength, err := l.pattern.DecodeRecords(data)
	if err == nil && isAtEnd && decodedLength < len(data) {
		err = fmt.Errorf("the log ends %d bytes into a record", len(data)-decodedLength)
	}
	if err != nil {
		l.addViolation(fmt.Errorf("read %v of %d bytes at offset %d: %w", call, len(data), tail.offset, err))
	}
	tail.offset, tail.writeIDs = tail.offset+decodedLength, append(tail.writeIDs, writeIDs...)
	if isAtEnd {
		l.reads.add(history.LogRead{Call: call, WriteIDs: slices.Clip(tail.writeIDs)})
	}
	return isAtEnd
}

func (l *logRound) verify(c *client) bool {
	descriptor, isOpen := c.open(fileName, unix.O_RDONLY)
	if !isOpen {
		return false
	}
	defer c.close(descriptor)
	if !l.readToEnd(c, descriptor, &logTail{}) {
		return false
	}
	l.addViolation(history.CheckLog(l.appends.operations, l.reads.operations))
	return true
}
