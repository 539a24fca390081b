package wal

import "math"

// syncGroup is the callers of SyncTo that wait for one frame. The first of them writes it.
// Each caller wakes once, and none waits for a write that it does not need.
type syncGroup struct {
	// end is that of the frame. Until the frame is sealed, it is above every position.
	end Position
	// done is closed when the write has ended.
	done chan struct{}
}

// SyncTo makes the records before end durable. end is at most GetEnd(). After
// one failure, every call that needs a write fails.
func (l *Log) SyncTo(end Position) error {
	for l.durableEnd.Load() < uint64(end) {
		awaited, isWriter, err := l.joinSyncGroup(end)
		if err != nil {
			return err
		}
		if awaited != nil {
			<-awaited.done
		}
		if isWriter {
			l.runSyncGroup()
		}
	}
	return nil
}

// joinSyncGroup returns the group for which the caller waits, or nil. If isWriter, the caller then calls runSyncGroup.
func (l *Log) joinSyncGroup(end Position) (awaited *syncGroup, isWriter bool, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case l.durableEnd.Load() >= uint64(end):
		return nil, false, nil
	case l.err != nil:
		return nil, false, l.err
	case l.currentGroup == nil:
		l.currentGroup = newSyncGroup()
		return nil, true, nil
	case end <= l.currentGroup.end:
		return l.currentGroup, false, nil
	case l.nextGroup == nil:
		l.nextGroup = newSyncGroup()
		return l.currentGroup, true, nil
	default:
		return l.nextGroup, false, nil
	}
}

func newSyncGroup() *syncGroup {
	return &syncGroup{end: math.MaxUint64, done: make(chan struct{})}
}

// runSyncGroup writes the frame of currentGroup, and makes nextGroup current.
func (l *Log) runSyncGroup() {
	l.mutex.Lock()
	if l.err == nil {
		l.err = l.writeOldestFrame()
	}
	finished := l.currentGroup
	l.currentGroup, l.nextGroup = l.nextGroup, nil
	l.mutex.Unlock()
	close(finished.done)
}

// writeOldestFrame requires mutex, and releases it during the write.
func (l *Log) writeOldestFrame() error {
	if len(l.sealed) == 0 {
		l.sealFrame()
	}
	oldest := l.sealed[0]
	l.currentGroup.end = oldest.getEnd()
	l.mutex.Unlock()
	err := l.writeFrame(oldest)
	l.mutex.Lock()
	if err != nil {
		return err
	}
	// Append would spin while it found a durable frame in sealed.
	l.durableEnd.Store(uint64(oldest.getEnd()))
	l.sealed[copy(l.sealed, l.sealed[1:])] = frame{}
	l.sealed = l.sealed[:len(l.sealed)-1]
	oldest.memory.Release()
	return nil
}
