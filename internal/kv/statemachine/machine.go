package statemachine

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/nereidfs/nereid/internal/kv/mvcc"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

var (
	// ErrOutOfBounds reports a group that is not in the range, usually because of a split.
	ErrOutOfBounds = errors.New("group is outside the range")
	// ErrAttemptAborted reports an attempt that was aborted before its commit. The request is still undecided.
	ErrAttemptAborted = errors.New("attempt was aborted")
	// ErrPayloadRefused reports a payload for a sealed range, or with another erasure code than its range.
	ErrPayloadRefused = errors.New("range is sealed, or has another erasure code than the payload")
	// ErrNotHeld reports a hold that has expired or was never acquired.
	ErrNotHeld = errors.New("no hold covers the request")
)

// Result is what a command returns to its proposer. If Err or Conflict is set, the command had no effect.
type Result struct {
	Err error
	// Conflict is a lock that must be released before the command can succeed.
	Conflict *Lock
	Outcome  *wire.Outcome
	// IsAttemptCommitted reports that a commit wrote its commit record.
	IsAttemptCommitted bool
	// SharedOutcomes has an element for each of CommitCommand.SharedAppends.
	SharedOutcomes []*wire.Outcome
	// ResumeKey continues a collection pass. It is nil when the pass is complete.
	ResumeKey []byte
	// LastGroup is the upper bound of the range that applied the command of a hold or a named snapshot.
	LastGroup uint64
	// Log is the log that a command has opened or found open.
	Log *wire.LogDescriptor
	// Continuations holds the work that the command has left. Each resolution of one does a further step.
	Continuations []*wire.LockRow
	// ProposerIDs answers the persistence of a named snapshot, with the proposers since its acquisition.
	ProposerIDs []uint64
}

// Machine is the state machine of one replica.
type Machine struct {
	engine     engine.Reader
	references mvcc.ReferenceCounter

	descriptor *wire.RangeDescriptor
	state      *wire.RangeState
	// locks and commitRecords mirror the range's rows of storage.TableLock.
	locks         map[uint64][]*Lock
	commitRecords map[wire.RequestKey]*wire.LockRow
	// delegations mirrors them too, by group.
	delegations   map[uint64]*wire.LockRow
	watches       watchSet
	proposerTable proposerTable
	// cache and outcomes only spare engine lookups.
	cache    atomic.Pointer[mvcc.Cache]
	outcomes outcomeFilter
	// prefetched holds the commands that Apply is about to get. Only the goroutine that applies uses it.
	prefetched []decodedCommand
	// logs mirrors the rows of storage.TableLock that are keys of logs.
	logs map[wire.LogKey]*wire.LockRow
}

// New returns a machine that is usable after Load.
func New(engine engine.Reader, references mvcc.ReferenceCounter) *Machine {
	m := &Machine{engine: engine, references: references}
	m.cache.Store(&mvcc.Cache{})
	return m
}

// Load rebuilds the machine from encodedState and the engine.
func (m *Machine) Load(descriptor *wire.RangeDescriptor, encodedState []byte) error {
	m.descriptor, m.state = descriptor, &wire.RangeState{}
	if err := cmp.Or(m.state.UnmarshalVT(encodedState), wire.CheckKnown(m.state)); err != nil {
		return fmt.Errorf("decode the state of range %016x: %w", descriptor.RangeId, err)
	}
	m.proposerTable.load(m.state)
	m.dropForeignUsage()
	m.cache.Store(&mvcc.Cache{})
	// GarbageTimestamp bounds the IDs of the stored outcomes, until a collection has passed it with Floor.
	m.outcomes = outcomeFilter{baseTimestamp: max(m.state.GarbageTimestamp, m.state.Floor)}
	for lock := range m.ListLocks() {
		close(lock.released)
	}
	m.logs = map[wire.LogKey]*wire.LockRow{}
	m.watches.notifyAll()
	m.delegations = map[uint64]*wire.LockRow{}
	m.locks, m.commitRecords = map[uint64][]*Lock{}, map[wire.RequestKey]*wire.LockRow{}
	reader := mvcc.NewReader(m.engine, 0)
	for engineKey, encoded := range reader.ScanEngine(engine.GetGroupSpan(engine.TableLock, descriptor.FirstGroup, descriptor.LastGroup)) {
		row := &wire.LockRow{}
		if err := cmp.Or(row.UnmarshalVT(encoded), wire.CheckKnown(row)); err != nil {
			return fmt.Errorf("decode lock row %x: %w", engineKey, err)
		}
		m.indexLockRow(row)
	}
	return reader.Err()
}

// Apply evaluates one wire.Command and returns a *Result. An error stops the node. It means that
// the replica's storage failed, or that the command is of a later version and has had no effect here.
func (m *Machine) Apply(batch *engine.Batch, descriptor *wire.RangeDescriptor, encodedCommand []byte) (any, error) {
	command, err := m.takeCommand(encodedCommand)
	if err != nil {
		return nil, fmt.Errorf("decode a command of range %016x: %w", descriptor.RangeId, err)
	}
	m.descriptor = descriptor
	if !descriptor.ContainsGroup(command.Group) {
		return &Result{Err: ErrOutOfBounds}, nil
	}
	m.state.Timestamp = max(m.state.Timestamp+1, command.Timestamp)
	m.state.TimestampOffset = max(m.state.TimestampOffset, command.TimestampOffset)
	evaluation := &evaluation{Machine: m, batch: batch, group: command.Group}
	evaluation.writer = mvcc.NewWriter(batch, m.GetCache(), m.references, evaluation, m.state.Timestamp)
	evaluation.writer.CostLimit, evaluation.writer.TimestampOffset = int64(command.CostLimit), m.state.TimestampOffset
	for _, evicted := range m.proposerTable.countCommand(m.state, command.ProposerId) {
		evaluation.writer.SetEngineRow(encodeProposerKey(descriptor.FirstGroup, evicted.Id), evicted)
	}
	result := evaluation.evaluateCommand(command)
	return result, errors.Join(evaluation.err, evaluation.writer.Err())
}

// EncodeState returns the state that Load accepts.
func (m *Machine) EncodeState() []byte {
	return encodeState(m.state)
}

// EncodeSplitState returns the state of each half of a split. Measuring the
// halves would stall the range, so their sizes start as estimates.
func (m *Machine) EncodeSplitState() []byte {
	state := m.state.CloneVT()
	state.SizeBytes, state.HistoryBytes, state.IsSizeEstimated = state.SizeBytes/2, state.HistoryBytes/2, true
	return encodeState(state)
}

func encodeState(state *wire.RangeState) []byte {
	// Generated marshaling cannot fail for a message without required fields.
	encoded, _ := state.MarshalVT()
	return encoded
}

// GetState returns the range's state. It is valid while the read lock is held, and must not be modified.
func (m *Machine) GetState() *wire.RangeState {
	return m.state
}

// evaluation is the context of one command.
type evaluation struct {
	*Machine
	batch  *engine.Batch
	writer *mvcc.Writer
	group  uint64
	err    error
}

func (e *evaluation) evaluateCommand(command *wire.Command) *Result {
	switch body := command.Body.(type) {
	case *wire.Command_Commit:
		if len(body.Commit.SharedAppends) > 0 {
			return e.applySharedAppends(body.Commit)
		}
		return e.applyCommit(body.Commit)
	case *wire.Command_Prepare:
		return e.applyPrepare(body.Prepare)
	case *wire.Command_Resolve:
		return e.applyResolve(body.Resolve)
	case *wire.Command_Abort:
		return e.updateUndecided(body.Abort, wire.Outcome_ABORTED)
	case *wire.Command_Heartbeat:
		return e.updateUndecided(body.Heartbeat, wire.Outcome_IN_PROGRESS)
	case *wire.Command_Forget:
		return e.applyForget(body.Forget)
	case *wire.Command_Hold:
		return e.applyHold(body.Hold)
	case *wire.Command_LogKey:
		return e.applyLogKey(body.LogKey)
	case *wire.Command_NamedSnapshot:
		return e.applyNamedSnapshot(body.NamedSnapshot)
	case *wire.Command_Collect:
		return e.applyCollect(body.Collect)
	case *wire.Command_CorrectSize:
		if e.state.IsSizeEstimated && body.CorrectSize.Generation == e.descriptor.Generation {
			e.state.SizeBytes += body.CorrectSize.DifferenceBytes
			e.state.HistoryBytes += body.CorrectSize.HistoryDifferenceBytes
			e.state.IsSizeEstimated = false
		}
		return &Result{}
	default:
		e.err = fmt.Errorf("command %T of range %016x is %w", body, e.descriptor.RangeId, wire.ErrUnknownContent)
		return &Result{Err: e.err}
	}
}

// NeedsVersion implements mvcc.Observer.
func (e *evaluation) NeedsVersion(group uint64, timestamp, supersededTimestamp int64) bool {
	return e.IsHeld(group) || e.state.NamedSnapshots.HasSnapshotWithin(timestamp, supersededTimestamp)
}

// ObserveHistory implements mvcc.Observer.
func (e *evaluation) ObserveHistory(sizeDifference int64) {
	e.state.SizeBytes += sizeDifference
	e.state.HistoryBytes += sizeDifference
}

// ObserveWrite implements mvcc.Observer.
func (e *evaluation) ObserveWrite(group uint64, key []byte, sizeDifference int64) {
	e.state.SizeBytes += sizeDifference
	if e.IsHeld(group) {
		e.noteHistoryGarbage()
	}
	e.watches.notifyKey(group, key)
}

func (e *evaluation) newOutcome(status wire.Outcome_Status) *wire.Outcome {
	return &wire.Outcome{Status: status, Timestamp: e.state.Timestamp, TimestampOffset: e.state.TimestampOffset}
}

// checkConditions returns the outcome of the first false condition, or nil if all hold.
func (e *evaluation) checkConditions(operations []*wire.Operation) *wire.Outcome {
	operationIndex, conditionIndex, isFound := e.writer.FindFalseCondition(operations)
	if !isFound {
		return nil
	}
	outcome := e.newOutcome(wire.Outcome_CONDITION_FAILED)
	outcome.FailedOperationIndex, outcome.FailedConditionIndex = uint32(operationIndex), uint32(conditionIndex)
	return outcome
}
