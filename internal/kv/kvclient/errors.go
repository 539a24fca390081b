package kvclient

import (
	"errors"
	"fmt"

	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

var (
	// ErrUnavailable reports a call that did not finish. A commit may have taken effect.
	ErrUnavailable = errors.New("store is unavailable")
	// ErrAborted reports a request that did not commit and never will.
	ErrAborted = errors.New("transaction was aborted")
	// ErrInlineLimit reports a transaction without effect, whose bytes must be staged. See wire.WriteExtent.CanBeStaged.
	ErrInlineLimit = errors.New("range has too many inline bytes in flight")
	// ErrNoSpace reports a write that was refused because a replica's disk is full.
	ErrNoSpace = errors.New("store has no free space")
	// ErrInvalidRequest reports a request that is malformed or exceeds a limit.
	ErrInvalidRequest = errors.New("invalid request")
	// ErrReadOnly reports a request that the client's credential does not permit.
	ErrReadOnly = rpc.ErrAccessDenied
	// ErrSnapshotExpired reports a read at a timestamp that no hold covers.
	ErrSnapshotExpired = errors.New("snapshot has expired")
	// ErrNamedSnapshotDeleted reports a read at a named snapshot that its range does not list.
	ErrNamedSnapshotDeleted = errors.New("snapshot was deleted")
	// ErrNamedSnapshotDamaged reports a read at a named snapshot, in a range whose recovery may have lost its versions.
	ErrNamedSnapshotDamaged = errors.New("snapshot is damaged")
	// ErrBytesMissing reports that the leader has no payload for part of a ReadBytes call.
	ErrBytesMissing = errors.New("bytes are missing")
)

// ConditionError reports a transaction that had no effect because a condition was false.
type ConditionError struct {
	OperationIndex int
	ConditionIndex int
}

func (e *ConditionError) Error() string {
	return fmt.Sprintf("condition %d of operation %d is false", e.ConditionIndex, e.OperationIndex)
}

// finalErrors maps the codes that a retry cannot change.
var finalErrors = map[wire.RangeError_Code]error{
	wire.RangeError_INVALID_REQUEST:        ErrInvalidRequest,
	wire.RangeError_SNAPSHOT_EXPIRED:       ErrSnapshotExpired,
	wire.RangeError_NAMED_SNAPSHOT_DELETED: ErrNamedSnapshotDeleted,
	wire.RangeError_NAMED_SNAPSHOT_DAMAGED: ErrNamedSnapshotDamaged,
	wire.RangeError_BYTES_MISSING:          ErrBytesMissing,
	wire.RangeError_NO_SPACE:               ErrNoSpace,
}

// getOutcomeError returns nil for a committed outcome.
func getOutcomeError(outcome *wire.Outcome) error {
	switch outcome.GetStatus() {
	case wire.Outcome_COMMITTED:
		return nil
	case wire.Outcome_CONDITION_FAILED:
		return &ConditionError{int(outcome.FailedOperationIndex), int(outcome.FailedConditionIndex)}
	case wire.Outcome_ABORTED:
		if outcome.ExceedsInlineLimit {
			return ErrInlineLimit
		}
		return ErrAborted
	default:
		return fmt.Errorf("%w: the outcome is %v", ErrUnavailable, outcome.GetStatus())
	}
}

// GetOutcomeError returns the error that Client.Commit reports for outcome.
func GetOutcomeError(outcome *wire.Outcome) error { return getOutcomeError(outcome) }

// IgnoreConditionError returns nil for a *ConditionError, and otherwise err.
func IgnoreConditionError(err error) error {
	if _, isConditionError := errors.AsType[*ConditionError](err); isConditionError {
		return nil
	}
	return err
}
