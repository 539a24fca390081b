package simulation

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs"
)

// maxStreamBytes limits the bytes that the streams of one seed write, and so its CPU time.
const maxStreamBytes = 12 << 20

// streamWorkload gives each of many new files one writer, whose series of small writes gets a
// delegation. Other calls, of any client, interfere at random moments (stream_interference.go).
type streamWorkload struct {
	fileWorkload
	directory uint64
	// streams holds the streams that have yet to be probed. The newest are last.
	streams                     []*stream
	createdCount                int
	activeCount, maxActiveCount int
	remainingBytes              int
	interferences               []interference
	lockProbability             float64
}

// stream is one file of a streamWorkload.
type stream struct {
	sharedFile
	writer *client
	// file is the handle of writer, and nil once writer has stopped writing.
	file *fs.File
	// expiryCount is the count of writer before it opened file.
	expiryCount int

	writeActions        []fileAction
	remainingWriteCount int
	// endOffset counts the units of the appends and sequential writes that have begun.
	endOffset int
	// Each of these applies to one write.
	overwriteProbability, observationProbability, interferenceProbability, superuserProbability float64

	// isLockLost means that another client has since got the lock that writer took.
	isLocked, isLockLost, isUnlinked bool
	// sideCallCount is the number of running tasks of startSideCall.
	sideCallCount int
	attributeHistory
}

func newStreamWorkload(s *simulation, creator *client) workload {
	return &streamWorkload{
		fileWorkload: fileWorkload{simulation: s, spanLength: 4}, directory: s.createInode(creator, "streams", superuser, true),
		maxActiveCount: 1 + rand.IntN(3), remainingBytes: drawElement(0, maxStreamBytes/4, maxStreamBytes),
		interferences: drawSubset(0.4, interferences...), lockProbability: drawElement(0, 0, 0.5),
	}
}

func (w *streamWorkload) runStep(c *client) {
	switch {
	case w.activeCount < w.maxActiveCount:
		w.activeCount++
		w.startWorker(c, func() {
			w.checkError(c, "write a stream", w.runStream(c))
			w.activeCount--
		})
	case len(w.streams) > 0:
		// These calls continue while the writer is paused, isolated or dead.
		w.drawSideCalls(drawElement(w.streams[max(len(w.streams)-4, 0):]...))
	}
}

func (w *streamWorkload) drawStream(c *client) *stream {
	w.createdCount++
	drawn := &stream{
		sharedFile: sharedFile{name: fmt.Sprint("stream", w.createdCount), unitBytes: drawElement(16, 104, 1<<10)},
		writer:     c, expiryCount: c.expiryCount, remainingWriteCount: drawElement(20, 40, 80, 160),
		writeActions:         drawSubset(0.5, actionAppend, actionWrite),
		overwriteProbability: drawElement(0, 0.3, 0.9), observationProbability: drawElement(0, 0.1, 0.5),
		interferenceProbability: drawElement(0, 0.01, 0.05), isLocked: drawBool(w.lockProbability),
	}
	// The largest unit makes some writes too long for a record.
	if unitBytes, writeCount := drawElement(8<<10, 8<<10, 44<<10, 44<<10, 352<<10), 12+rand.IntN(30); drawBool(0.4) && 2*unitBytes*writeCount <= w.remainingBytes {
		drawn.unitBytes, drawn.remainingWriteCount = unitBytes, writeCount
		w.remainingBytes -= 2 * unitBytes * writeCount
	}
	return drawn
}

func (w *streamWorkload) runStream(c *client) (err error) {
	target, mode := w.drawStream(c), uint32(streamMode)
	if drawBool(0.15) {
		mode, target.isSetuidRequested, target.isSetuidSet, target.superuserProbability = mode|syscall.S_ISUID, true, true, 0.95
	}
	file, attributes, err := c.fileSystem.OpenPath(c.ctx, superuser, "/streams/"+target.name, syscall.O_RDWR|syscall.O_CREAT, mode)
	if err != nil {
		return err
	}
	defer func() {
		// The final read shows the order of the last writes, also if the file is unlinked.
		if target.isUnlinked || drawBool(0.3) {
			w.readStream(c, target)
		}
		for target.file = nil; target.sideCallCount > 0; {
			time.Sleep(retryInterval)
		}
		w.checkError(c, "close", file.Close(c.ctx))
	}()
	target.file, target.inode = file, attributes.Inode
	if target.isLocked {
		if err := file.SetLock(c.ctx, streamLock, false); err != nil {
			return err
		}
	}
	w.streams, w.inodes, w.lockHolder = append(w.streams, target), append(w.inodes, target.inode), c
	var threads sync.WaitGroup
	defer threads.Wait()
	// Writes that overlap in time do not count toward a grant.
	w.writeSeries(target, 10)
	if target.isLocked && drawBool(0.5) {
		w.startSideCall(target, (*streamWorkload).takeOverLock)
	}
	for range drawElement(1, 1, 2, 3) {
		threads.Go(func() { w.writeSeries(target, math.MaxInt) })
	}
	return nil
}

// writeSeries writes during bursts, where faults begin. Its pauses may or may not outlast the idle timeout of a delegation.
func (w *streamWorkload) writeSeries(target *stream, maxWriteCount int) {
	for ; min(maxWriteCount, target.remainingWriteCount) > 0 && target.writer.ctx.Err() == nil && w.faultPhase.Err() == nil; maxWriteCount-- {
		target.remainingWriteCount--
		w.drawSideCalls(target)
		w.changeStream(target.writer, target, w.drawWrite(target))
		switch sinceBurst := time.Since(time.Now().Truncate(w.scenario.BurstInterval)); {
		case drawBool(0.01):
			target.file.Flush(target.writer.ctx)
		case drawBool(0.005):
			clock.Sleep(w.faultPhase, time.Second+drawDuration(time.Second))
		case sinceBurst > 3*w.getCommitLatency() && drawBool(0.25):
			clock.Sleep(w.faultPhase, min(w.scenario.BurstInterval-sinceBurst, 800*time.Millisecond))
		}
	}
}

func (w *streamWorkload) drawWrite(target *stream) fileStep {
	step := w.drawStep(drawElement(target.writeActions...))
	if step.action == actionAppend || !drawBool(target.overwriteProbability) {
		step.offset = target.endOffset
		target.endOffset += step.length
	}
	return step
}

// changeStream reads instead of applying step if too many outcomes are unknown. The history has the errors.
func (w *streamWorkload) changeStream(c *client, target *stream, step fileStep) {
	if w.findCallToSettle(c, target.name) != nil {
		w.readStream(c, target)
	} else {
		_ = w.runStreamStep(c, target, step)
	}
}

// readStream reads all of a short file, and otherwise the units that were written last. The history has the errors.
func (w *streamWorkload) readStream(c *client, target *stream) {
	step := fileStep{action: actionRead, length: maxReadLength}
	if target.endOffset*target.unitBytes > 128<<10 {
		step.offset, step.length = drawElement(0, max(target.endOffset-6, 0)), 8
	}
	_ = w.runStreamStep(c, target, step)
}

// probe reads each file once, after one more append.
func (w *streamWorkload) probe(c *client) error {
	w.streams = slices.DeleteFunc(w.streams, func(target *stream) bool { return target.isUnlinked })
	for ; len(w.streams) > 0; w.streams = w.streams[1:] {
		for _, step := range []fileStep{{action: actionStat}, w.drawStep(actionAppend), {action: actionRead, length: maxReadLength}} {
			if err := w.runStreamStep(c, w.streams[0], step); err != nil {
				return err
			}
		}
	}
	return nil
}
