package soak

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/verify/soak/history"
	"github.com/nereidfs/nereid/internal/verify/workload"
)

const (
	appenderCount      = 6
	logReaderCount     = 2
	appendsPerClient   = 30
	maxRecordLength    = 2 * mebibyte
	maxLogReadsPerTail = 200
)

// logWorkload appends records to one file from every mount, while readers follow its end.
type logWorkload struct {
	maxPause        time.Duration
	hasLargeRecords bool
	// readSlackLength is how far a read extends beyond the appends that its round knows of.
	readSlackLength int
}

var localLog = logWorkload{maxPause: 150 * time.Millisecond, hasLargeRecords: true, readSlackLength: 64 * kibibyte}

type logRound struct {
	*round
	logWorkload
	appends recorder[history.Append]
	reads   recorder[history.LogRead]
	// maxLength is the total length of the appends that have started.
	maxLength       atomic.Int64
	activeAppenders atomic.Int64
}

// logTail is the position of a reader, and the records that it has seen.
type logTail struct {
	workload.LogTail
	writeIDs []uint32
}

func (l *logRound) newTail() *logTail { return &logTail{LogTail: workload.LogTail{Content: l.content}} }

func (w logWorkload) execute(r *round) outcome {
	l := &logRound{round: r, logWorkload: w}
	clients := r.newClients(appenderCount + logReaderCount)
	if !createLog(clients[0]) {
		return outcome{}
	}
	l.runClients(clients, appenderCount)
	return outcome{verify: l.verify, sizeBytes: int(l.maxLength.Load())}
}

func createLog(c *client) bool {
	descriptor, isOpen := c.open(fileName, unix.O_RDONLY|unix.O_CREAT)
	if isOpen {
		c.close(descriptor)
	}
	return isOpen
}

// runClients makes the first appenderCount clients append, and the others read.
func (l *logRound) runClients(clients []*client, appenderCount int) {
	l.activeAppenders.Store(int64(appenderCount))
	runConcurrently(len(clients), func(index int) {
		if index < appenderCount {
			l.appendRecords(clients[index])
		} else {
			l.followLog(clients[index])
		}
	})
}

func (l *logRound) appendRecords(c *client) {
	defer l.activeAppenders.Add(-1)
	descriptor, isOpen := c.open(fileName, unix.O_WRONLY|unix.O_APPEND)
	if !isOpen {
		return
	}
	defer c.close(descriptor)
	for range appendsPerClient {
		c.pause(l.maxPause)
		record := make([]byte, drawLogUniform(c.random, 2*workload.HeaderLength, 4*kibibyte))
		if c.random.IntN(25) == 0 && l.hasLargeRecords {
			record = make([]byte, drawLogUniform(c.random, 64*kibibyte, maxRecordLength))
		}
		writeID := l.lastWriteID.Add(1)
		l.content.FillRecord(record, writeID)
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
	tail := l.newTail()
	for readCount := 0; readCount < maxLogReadsPerTail && l.activeAppenders.Load() > 0; readCount++ {
		c.pause(l.maxPause)
		l.readToEnd(c, descriptor, tail)
	}
}

// readToEnd advances tail with one read, and reports whether that reached the end of the log.
func (l *logRound) readToEnd(c *client, descriptor int, tail *logTail) bool {
	offset := int(tail.Offset)
	length := max(0, int(l.maxLength.Load())-offset) + l.readSlackLength
	data, isPrefix, call := c.read(descriptor, offset, length)
	if !c.expectSuccess("pread", call) {
		return false
	}
	isAtEnd := !isPrefix && len(data) < length
	writeIDs, err := tail.DecodeRecords(data, isAtEnd)
	if err != nil {
		l.addViolation(fmt.Errorf("read %v of %d bytes at offset %d: %w", call, len(data), offset, err))
	}
	tail.writeIDs = append(tail.writeIDs, writeIDs...)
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
	if !l.readToEnd(c, descriptor, l.newTail()) {
		return false
	}
	l.addViolation(history.CheckLog(l.appends.operations, l.reads.operations))
	return true
}
