package delegation

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// See journal/design/write-delegations.md.
const (
	// maxRecordLength is the longest write that goes to a log. Longer ones are staged directly.
	maxRecordLength = wire.MaxLogRecordBytes
	// A stream opens a log as it begins the last of minWriteCount consecutive writes. The number doubles,
	// up to maxWriteCount, after each attempt that has not paid for its requests.
	minWriteCount = 7
	maxWriteCount = 4096
	// A write counts once more for each bytesPerWriteCount, because the bytes of
	// the ordinary writes of all streams in a directory pass through one leader.
	bytesPerWriteCount = 32 << 10
	// A write of earlyLogWeight opens the log of a new stream in advance, unless the client's last log was wasted.
	earlyLogWeight = 3
	// idleTimeout is the time without a write in progress after which a delegation is returned, or an unused log closed.
	idleTimeout = time.Second
)

// errNotApplied means that a write had no effect, and can take the ordinary path.
var errNotApplied = errors.New("the delegation did not take the write")

// Stream routes the writes of one client to one file. It is safe for concurrent use.
type Stream struct {
	manager *Manager
	inode   uint64
	// lastWriteLength is the length of the write that began last.
	lastWriteLength atomic.Int64
	// grantProgress is that of the write that carries a grant.
	grantProgress clock.SharedProgress

	mutex sync.Mutex
	// At most one of the next four fields is set, in this order.
	// opened is closed when the opening of a log has ended. Small writes wait for it.
	opened chan struct{}
	// log is open, and waits for a write to carry its grant.
	log *openLog
	// granted is closed when that write has ended. Other writes wait for it, because they would revoke.
	granted chan struct{}
	holder  *holder
	// grantReadCount is the number of calls in progress that read the data of the write that carries a grant.
	grantReadCount atomic.Int32

	// hasSkippedLog reports a write that could not carry a grant, since the opening of the last log began.
	hasSkippedLog bool
	// ordinaryCount is the number of writes in progress on the ordinary path.
	ordinaryCount int
	// writeCount is the length of the latest series of small writes with no sign of another
	// writer. The last of them ended at lastWriteTime, and left the size lastSize.
	writeCount, requiredWriteCount int
	lastWriteTime                  time.Time
	lastSize                       int64
}

// NewStream returns a Stream for inode. A client must use one at a time for each inode.
func (m *Manager) NewStream(inode uint64) *Stream {
	return &Stream{manager: m, inode: inode, requiredWriteCount: minWriteCount}
}

// Write has the effect of writer.Write, and returns the resulting size. The operations of request may
// only test or clear the privilege bits, set-group-ID and capabilities and, if lockSessionID is not 0, test the pin of that session.
func (s *Stream) Write(ctx context.Context, writer *content.Writer, request content.WriteRequest, lockSessionID uint64) (int64, error) {
	s.lastWriteLength.Store(request.Length)
	isSmall := s.manager.longWrites.beginWrite(request.Length)
	defer s.manager.longWrites.endWrite(request.Length)
	held, err := s.waitForHolder(ctx, isSmall)
	if err != nil {
		return 0, err
	}
	for held != nil && isSmall && (lockSessionID == 0 || lockSessionID == held.lockSessionID) {
		if size, err := held.write(ctx, request); !errors.Is(err, errNotApplied) {
			return size, err
		}
		if held, err = held.waitForSuccessor(ctx); err != nil {
			return 0, err
		}
	}

	weight := 1 + int(min(request.Length/bytesPerWriteCount, minWriteCount-2))
	log := s.beginOrdinaryWrite(isSmall, weight)
	if log != nil {
		var endGrant func(hasSucceeded bool)
		ctx, endGrant = s.grantProgress.BeginWork(ctx)
		defer func() { endGrant(err == nil) }()
		request.MayShareCommit, request.Data = false, countedReader{request.Data, &s.grantReadCount}
		request.Operations = append(slices.Clip(request.Operations), buildGrantOperation(buildGrant(log.descriptor, lockSessionID)))
	}
	result, err := writer.Write(ctx, request)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.ordinaryCount--
	if log != nil {
		s.finishGrant(log, lockSessionID, result)
	}
	if err != nil {
		return 0, err
	}
	size := result.Header.GetField(wire.ExtentFieldLength)
	s.countWrite(weight, isSmall && s.ordinaryCount == 0 && (!request.IsAppend || size == s.lastSize+request.Length))
	s.lastSize = size
	return size, nil
}

// Flush returns the delegation, if there is one, so that the file's next user need not revoke it.
func (s *Stream) Flush(ctx context.Context) {
	s.mutex.Lock()
	held := s.holder
	s.writeCount = 0
	s.closeUnusedLog(s.log)
	s.mutex.Unlock()
	if held != nil {
		held.flush(ctx)
	}
}

// countedReader counts the calls in progress.
type countedReader struct {
	source    io.ReaderAt
	callCount *atomic.Int32
}

func (r countedReader) ReadAt(destination []byte, position int64) (int, error) {
	r.callCount.Add(1)
	defer r.callCount.Add(-1)
	return r.source.ReadAt(destination, position)
}

// waitForHolder returns the holder, or nil, once no grant is in progress. With needsLog, it also waits for the opening of a log.
func (s *Stream) waitForHolder(ctx context.Context, needsLog bool) (*holder, error) {
	for {
		s.mutex.Lock()
		held, finished := s.holder, s.granted
		if needsLog && finished == nil {
			finished = s.opened
		}
		s.mutex.Unlock()
		if finished == nil {
			return held, nil
		}
		if mayWaitAgain, err := s.waitForStep(ctx, finished); !mayWaitAgain {
			return nil, err
		}
	}
}

// waitForStep waits for up to outageDelay until finished is closed.
func (s *Stream) waitForStep(ctx context.Context, finished <-chan struct{}) (mayWaitAgain bool, err error) {
	defer s.grantProgress.BeginWait(ctx)()
	select {
	case <-finished:
		return true, nil
	case <-time.After(outageDelay):
		// The caller of another write controls how long its data takes to read. In an outage, each write has its own timeout.
		return s.grantReadCount.Load() == 0 && !s.manager.kv.HasBlockedCall(), nil
	case <-ctx.Done():
		return false, fmt.Errorf("write to inode %#x: %w: %w", s.inode, kvclient.ErrUnavailable, ctx.Err())
	}
}

// beginOrdinaryWrite returns a log if the write must ask for its delegation.
// It starts to open one if the write makes the series long enough.
func (s *Stream) beginOrdinaryWrite(isSmall bool, weight int) (log *openLog) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.lastWriteTime) > idleTimeout {
		s.writeCount = 0
	}
	expectsStream := weight >= earlyLogWeight && s.requiredWriteCount == minWriteCount && !s.manager.hasShortStreams.Load()
	switch s.ordinaryCount++; {
	case s.ordinaryCount > 1 || !isSmall:
		s.hasSkippedLog = true
	case s.opened != nil || s.holder != nil:
	case s.log != nil:
		log, s.log, s.granted = s.log, nil, make(chan struct{})
	case expectsStream || s.writeCount+weight >= s.requiredWriteCount:
		if s.manager.tasks.StartTask(s.prepareLog) {
			s.opened, s.hasSkippedLog = make(chan struct{}), false
		}
	}
	return log
}

// finishGrant needs the mutex. result is nil if the write has failed.
func (s *Stream) finishGrant(log *openLog, lockSessionID uint64, result *content.Result) {
	close(s.granted)
	s.granted = nil
	if !s.manager.checkGrant(log, result) {
		s.endAttempt(false)
		return
	}
	s.manager.counters.grants.Add(1)
	s.holder = startHolder(s, log, lockSessionID, result)
}

// countWrite needs the mutex.
func (s *Stream) countWrite(weight int, continuesSeries bool) {
	if !continuesSeries {
		s.writeCount = 0
	}
	s.writeCount, s.lastWriteTime = s.writeCount+weight, time.Now()
}

func (s *Stream) prepareLog() {
	log := s.manager.openLog(s.inode, s.lastWriteLength.Load())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	close(s.opened)
	switch s.opened, s.log = nil, log; {
	case log == nil:
		s.endAttempt(false)
	case s.writeCount == 0 && s.ordinaryCount == 0:
		s.closeUnusedLog(log)
	default:
		s.closeLogWhenIdle(log)
	}
}

// closeLogWhenIdle closes log once no write has been in progress for idleTimeout, unless a write has taken it.
func (s *Stream) closeLogWhenIdle(log *openLog) {
	time.AfterFunc(idleTimeout, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		// Large or concurrent writes take no log, and must not keep one open.
		if isSeriesActive := s.ordinaryCount > 0 || time.Since(s.lastWriteTime) < idleTimeout; s.log == log && isSeriesActive && !s.hasSkippedLog {
			s.closeLogWhenIdle(log)
			return
		}
		s.closeUnusedLog(log)
	})
}

// closeUnusedLog closes log, which may be nil, unless a write has taken it. It needs the mutex.
func (s *Stream) closeUnusedLog(log *openLog) {
	if log != nil && s.log == log {
		s.log = nil
		s.manager.closeLog(log)
		s.endAttempt(false)
	}
}

// replaceHolder follows a change of the log, and returns the new holder.
func (s *Stream) replaceHolder(log *openLog, lockSessionID uint64, result *content.Result) *holder {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.holder = startHolder(s, log, lockSessionID, result)
	return s.holder
}

// removeHolder follows the end of the delegation.
func (s *Stream) removeHolder(wasProfitable bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.holder = nil
	s.endAttempt(wasProfitable)
}

// endAttempt sets the number of writes before the next attempt. It needs the mutex.
func (s *Stream) endAttempt(wasProfitable bool) {
	s.manager.hasShortStreams.Store(!wasProfitable)
	s.writeCount, s.requiredWriteCount = 0, min(2*s.requiredWriteCount, maxWriteCount)
	if wasProfitable {
		s.requiredWriteCount = minWriteCount
	}
}
