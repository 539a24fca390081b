package delegation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/schema"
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
	// idleTimeout is the time without a write after which a delegation is returned, or an unused log closed.
	idleTimeout = time.Second
)

// errNotApplied means that a write had no effect, and can take the ordinary path.
var errNotApplied = errors.New("the delegation did not take the write")

// Stream routes the writes of one client to one file. It is safe for concurrent use.
type Stream struct {
	manager *Manager
	inode   uint64

	mutex sync.Mutex
	// At most one of the next four fields is set, in this order.
	isOpening bool
	// log is open, and waits for a write to carry its grant.
	log *wire.LogDescriptor
	// granted is closed when that write has ended. Other writes wait for it, because they would revoke.
	granted chan struct{}
	holder  *holder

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
	isSmall := request.Length <= maxRecordLength
	held, err := s.waitForHolder(ctx)
	if err != nil {
		return 0, err
	}
	if held != nil && isSmall && (lockSessionID == 0 || lockSessionID == held.lockSessionID) {
		if size, err := held.write(ctx, request); !errors.Is(err, errNotApplied) {
			return size, err
		}
	}

	var grant *wire.Delegation
	weight := 1 + int(min(request.Length/bytesPerWriteCount, minWriteCount-2))
	if log := s.beginOrdinaryWrite(isSmall, weight); log != nil {
		grant = buildGrant(log, lockSessionID)
		request.MayShareCommit = false
		request.Operations = append(slices.Clip(request.Operations),
			&wire.Operation{Group: s.inode, Key: grant.HeaderKey, Mutation: &wire.Operation_Delegate{Delegate: grant}})
	}
	result, err := writer.Write(ctx, request)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.ordinaryCount--
	if grant != nil {
		s.finishGrant(grant, lockSessionID, result)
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

// waitForHolder returns the holder, or nil, once the grant that is in progress has ended.
func (s *Stream) waitForHolder(ctx context.Context) (*holder, error) {
	s.mutex.Lock()
	held, granted := s.holder, s.granted
	s.mutex.Unlock()
	if granted == nil {
		return held, nil
	}
	select {
	case <-granted:
	case <-time.After(idleTimeout): // The data of that write may be slow to read.
	case <-ctx.Done():
		return nil, fmt.Errorf("write to inode %#x: %w: %w", s.inode, kvclient.ErrUnavailable, ctx.Err())
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.holder, nil
}

// beginOrdinaryWrite returns a log if the write must ask for its delegation.
// It starts to open one if the write makes the series long enough.
func (s *Stream) beginOrdinaryWrite(isSmall bool, weight int) (log *wire.LogDescriptor) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.lastWriteTime) > idleTimeout {
		s.writeCount = 0
	}
	switch s.ordinaryCount++; {
	case s.ordinaryCount > 1 || !isSmall || s.isOpening || s.holder != nil:
	case s.log != nil:
		log, s.log, s.granted = s.log, nil, make(chan struct{})
	case s.writeCount+weight >= s.requiredWriteCount:
		s.isOpening = s.manager.tasks.StartTask(s.openLog)
	}
	return log
}

func buildGrant(log *wire.LogDescriptor, lockSessionID uint64) *wire.Delegation {
	requirements := []*wire.Operation{
		kvclient.Check(log.AnchorGroup, schema.AccessKey(),
			kvclient.FieldEquals(schema.AccessFieldPrivilegeBits, 0), kvclient.FieldAtMost(schema.AccessFieldPermissions, syscall.S_ISGID-1)),
		kvclient.Check(log.AnchorGroup, schema.CapabilityKey(), kvclient.IsAbsent()),
	}
	if lockSessionID != 0 {
		requirements = append(requirements, kvclient.Check(log.AnchorGroup, schema.PinKey(lockSessionID), kvclient.Exists()))
	}
	return &wire.Delegation{
		Log: log, HeaderKey: schema.StatKey(), Requirements: requirements,
		TimestampFieldIndexes: []uint32{schema.StatFieldModifyTime, schema.StatFieldChangeTime},
	}
}

// finishGrant needs the mutex. result is nil if the write has failed.
func (s *Stream) finishGrant(grant *wire.Delegation, lockSessionID uint64, result *content.Result) {
	close(s.granted)
	s.granted = nil
	if result != nil && result.IsDelegated {
		s.holder = startHolder(s, grant, lockSessionID, result.Header)
		return
	}
	s.manager.abandonLog(grant.Log)
	s.endAttempt(false)
}

// countWrite needs the mutex.
func (s *Stream) countWrite(weight int, continuesSeries bool) {
	if !continuesSeries {
		s.writeCount = 0
	}
	s.writeCount, s.lastWriteTime = s.writeCount+weight, time.Now()
}

func (s *Stream) openLog() {
	m := s.manager
	var log *wire.LogDescriptor
	id, err := m.kv.NewRequestID(m.lifetime)
	if err == nil {
		log, err = m.logClient.OpenLog(m.lifetime, s.inode, id)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isOpening = false; err != nil {
		s.endAttempt(false)
		return
	}
	if s.log = log; s.writeCount == 0 {
		s.closeUnusedLog(log)
		return
	}
	time.AfterFunc(idleTimeout, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.closeUnusedLog(log)
	})
}

// closeUnusedLog closes log, which may be nil, unless a write has taken it. It needs the mutex.
func (s *Stream) closeUnusedLog(log *wire.LogDescriptor) {
	if log != nil && s.log == log {
		s.log = nil
		s.manager.closeLog(log)
		s.endAttempt(false)
	}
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
	s.writeCount, s.requiredWriteCount = 0, min(2*s.requiredWriteCount, maxWriteCount)
	if wasProfitable {
		s.requiredWriteCount = minWriteCount
	}
}
