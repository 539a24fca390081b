package statemachine

import (
	"errors"
	"math"
	"slices"

	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// maxHoldCount bounds the state that every applied batch rewrites.
	maxHoldCount = 4096
	// Read-only credentials leave a quarter of them to the others, and each takes at most a quarter.
	maxReadersHoldCount = maxHoldCount / 4 * 3
	maxReaderHoldCount  = maxHoldCount / 4
)

// ErrTooManyHolds reports a range that has no room for another hold. The request can be retried.
var ErrTooManyHolds = errors.New("range has too many holds")

func (e *evaluation) applyHold(request *wire.HoldRequest) *Result {
	index := slices.IndexFunc(e.state.Holds, func(hold *wire.Hold) bool { return hold.HoldId == request.HoldId })
	switch {
	case request.Action == wire.HoldRequest_RELEASE:
		if index >= 0 {
			e.state.Holds = slices.Delete(e.state.Holds, index, index+1)
		}
	case index >= 0:
		hold := e.state.Holds[index]
		hold.RenewalTimestamp, hold.ReadTimestamp = e.state.Timestamp, max(hold.ReadTimestamp, request.ReadTimestamp)
		// After a merge, one range can receive the acquisitions that were meant for two.
		isCovered := hold.FirstGroup <= e.group && min(request.LastGroup, e.descriptor.LastGroup) <= hold.LastGroup
		if request.Action == wire.HoldRequest_ACQUIRE && !isCovered {
			hold.FirstGroup, hold.LastGroup, hold.SinceTimestamp = min(hold.FirstGroup, e.group), max(hold.LastGroup, request.LastGroup), e.state.Timestamp
		}
	case request.Action == wire.HoldRequest_RENEW:
		return &Result{Err: ErrNotHeld}
	case len(e.state.Holds) >= maxHoldCount || request.ReaderId != 0 && !e.mayReaderHold(request.ReaderId):
		return &Result{Err: ErrTooManyHolds}
	default:
		e.state.Holds = append(e.state.Holds, &wire.Hold{
			ReaderId:         request.ReaderId,
			HoldId:           request.HoldId,
			FirstGroup:       e.group,
			LastGroup:        request.LastGroup,
			SinceTimestamp:   e.state.Timestamp,
			RenewalTimestamp: e.state.Timestamp,
		})
	}
	return &Result{Outcome: e.newOutcome(wire.Outcome_COMMITTED), LastGroup: e.descriptor.LastGroup}
}

func (e *evaluation) mayReaderHold(readerID uint64) bool {
	var readersCount, ownCount int
	for _, hold := range e.state.Holds {
		if hold.ReaderId != 0 {
			readersCount++
		}
		if hold.ReaderId == readerID {
			ownCount++
		}
	}
	return readersCount < maxReadersHoldCount && ownCount < maxReaderHoldCount
}

// IsHeld reports whether a hold covers group.
func (m *Machine) IsHeld(group uint64) bool {
	_, isHeld := m.FindHeldGroups(group, m.state.Timestamp)
	return isHeld
}

// maySnapshotObserve reports whether a holder or a named snapshot may read at a timestamp that includes the commit of lock.
func (m *Machine) maySnapshotObserve(lock *Lock) bool {
	return m.state.NamedSnapshots.HasSnapshotWithin(lock.Timestamp, math.MaxInt64) || slices.ContainsFunc(m.state.Holds, func(hold *wire.Hold) bool {
		return hold.FirstGroup <= lock.Group && lock.Group <= hold.LastGroup && (hold.ReadTimestamp == 0 || lock.Timestamp <= hold.ReadTimestamp)
	})
}

// FindHeldGroups returns how far from firstGroup the groups can be read at timestamp.
func (m *Machine) FindHeldGroups(firstGroup uint64, timestamp int64) (lastGroup uint64, isHeld bool) {
	for _, hold := range m.state.Holds {
		if hold.FirstGroup <= firstGroup && firstGroup <= hold.LastGroup && hold.SinceTimestamp <= timestamp {
			lastGroup, isHeld = max(lastGroup, hold.LastGroup), true
		}
	}
	return lastGroup, isHeld
}
