package statemachine

import (
	"bytes"
	"iter"
	"slices"

	"github.com/nereidfs/nereid/internal/kv/mvcc"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// Lock is the prepared operations of one attempt in one group. It is immutable.
type Lock struct {
	*wire.LockRow
	released chan struct{}
}

// Released returns a channel that is closed when the lock may be gone.
func (l *Lock) Released() <-chan struct{} {
	return l.released
}

// lockMode is the access of one operation to its key. Only read with read, and
// increment with increment, coexist. The lock on a header covers its extent map.
type lockMode int

const (
	modeRead lockMode = iota
	modeIncrement
	modeWrite
)

func getLockMode(operation *wire.Operation) lockMode {
	if !operation.IsMutation() {
		return modeRead
	}
	update := operation.GetUpdate()
	if update == nil || len(operation.Guards) > 0 || operation.ReturnsValue || operation.MarkChange != wire.Operation_KEEP_MARK {
		return modeWrite
	}
	for _, condition := range operation.Conditions {
		if condition.Kind != wire.Condition_EXISTS {
			return modeWrite
		}
	}
	for _, change := range update.Changes {
		if change.Kind == wire.FieldChange_SET {
			return modeWrite
		}
	}
	return modeIncrement
}

// findWriteConflict returns a lock that excludes one of operations, or nil.
func (m *Machine) findWriteConflict(operations []*wire.Operation) *Lock {
	for _, operation := range operations {
		for _, lock := range m.locks[operation.Group] {
			for _, prepared := range lock.Prepare.Operations {
				if (coversKey(prepared, operation.Key) || coversKey(operation, prepared.Key)) && !m.canCoexist(lock, prepared, operation) {
					return lock
				}
			}
		}
	}
	return nil
}

// coversKey reports whether the lock of operation includes key of its group.
func coversKey(operation *wire.Operation, key []byte) bool {
	if clearMarks := operation.GetClearMarks(); clearMarks != nil {
		return mvcc.NewSpan(operation.Group, operation.Key, clearMarks.EndKey).ContainsKey(operation.Group, key)
	}
	return bytes.Equal(operation.Key, key)
}

func (m *Machine) canCoexist(lock *Lock, prepared, operation *wire.Operation) bool {
	mode := getLockMode(operation)
	// Increments may apply out of timestamp order, which a snapshot could observe. If the
	// lock is newer than every snapshot, so are both commits, and their order does not matter.
	return mode == getLockMode(prepared) && (mode == modeRead || mode == modeIncrement && lock.Continuation == nil && !m.maySnapshotObserve(lock))
}

// FindReadConflict returns a lock that was taken before beforeTimestamp and may change a key of span, or nil.
func (m *Machine) FindReadConflict(span mvcc.Span, beforeTimestamp int64) *Lock {
	locks := m.ListLocks()
	if span.FirstGroup == span.LastGroup {
		locks = slices.Values(m.locks[span.FirstGroup])
	}
	for lock := range locks {
		for _, prepared := range lock.Prepare.Operations {
			if lock.Timestamp < beforeTimestamp && prepared.IsMutation() && span.ContainsKey(prepared.Group, prepared.Key) {
				return lock
			}
		}
	}
	return nil
}

// ListLocks yields every lock of the range, in no order.
func (m *Machine) ListLocks() iter.Seq[*Lock] {
	return func(yield func(*Lock) bool) {
		for _, locks := range m.locks {
			for _, lock := range locks {
				if !yield(lock) {
					return
				}
			}
		}
	}
}

// FindLock returns the lock of attemptID in group, or nil.
func (m *Machine) FindLock(group uint64, attemptID *wire.RequestID) *Lock {
	for _, lock := range m.locks[group] {
		if lock.AttemptId.GetKey() == attemptID.GetKey() {
			return lock
		}
	}
	return nil
}

// addLockRow stores a lock or a commit record in the command's group, at the command's timestamp.
func (e *evaluation) addLockRow(row *wire.LockRow) {
	row.Group, row.Timestamp = e.group, e.state.Timestamp
	e.writer.SetEngineRow(encodeRequestKey(engine.TableLock, row.Group, row.AttemptId), row)
	e.indexLockRow(row)
}

func (m *Machine) indexLockRow(row *wire.LockRow) {
	if row.Log != nil {
		m.logs[row.Log.GetKey()] = row
		return
	}
	if row.Delegation != nil {
		m.delegations[row.Group] = row
		return
	}
	if row.Prepare == nil {
		m.commitRecords[row.AttemptId.GetKey()] = row
		return
	}
	m.locks[row.Group] = append(m.locks[row.Group], &Lock{LockRow: row, released: make(chan struct{})})
}

func (e *evaluation) removeLock(lock *Lock) {
	e.writer.DeleteEngineRow(encodeRequestKey(engine.TableLock, lock.Group, lock.AttemptId))
	e.locks[lock.Group] = slices.DeleteFunc(e.locks[lock.Group], func(other *Lock) bool { return other == lock })
	if len(e.locks[lock.Group]) == 0 {
		delete(e.locks, lock.Group)
	}
	close(lock.released)
}
