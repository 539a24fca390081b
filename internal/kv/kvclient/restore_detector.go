package kvclient

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// ErrStateLost accompanies the ErrUnavailable of every call once a range has lacked a change that the client had seen, or a restore has replaced its cluster.
// The client's caches, open files and inode numbers belong to a state that no longer exists.
var ErrStateLost = rpc.ErrStateLost

// IsPermanent reports an error with which every later call fails too.
func IsPermanent(err error) bool {
	return errors.Is(err, rpc.ErrRevoked) || errors.Is(err, rpc.ErrClosed) || errors.Is(err, ErrStateLost)
}

// restoreDetector holds the last command that the client has seen of each interval of groups. A nil one records nothing.
type restoreDetector struct {
	// failure is an ErrStateLost.
	failure atomic.Pointer[error]

	mutex sync.Mutex
	// intervals is in order, and the first one begins at group 0. Each ends where the next begins.
	intervals []observedInterval
}

type observedInterval struct {
	firstGroup uint64
	// command is immutable, and nil if no response has covered the interval.
	command *wire.AppliedCommand
}

func newRestoreDetector() *restoreDetector {
	return &restoreDetector{intervals: []observedInterval{{}}}
}

func (h *restoreDetector) getFailure() error {
	if h == nil || h.failure.Load() == nil {
		return nil
	}
	return *h.failure.Load()
}

// prepareRequest sets request.ObservedCommand, or returns ErrStateLost.
func (h *restoreDetector) prepareRequest(request *wire.RangeRequest) error {
	if err := h.getFailure(); err != nil || h == nil {
		return err
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	request.ObservedCommand = h.intervals[h.findIndex(request.Group)].command
	return nil
}

// observeResponse returns ErrStateLost if the node at address has refused the observed command.
func (h *restoreDetector) observeResponse(address string, response *wire.RangeResponse) error {
	if h == nil {
		return nil
	}
	if response.GetError().GetCode() == wire.RangeError_STATE_LOST {
		h.failure.CompareAndSwap(nil, new(fmt.Errorf("%w (node %s: %s)", ErrStateLost, address, response.Error.Message)))
		return *h.failure.Load()
	}
	if command := response.LastCommand; command != nil {
		h.recordCommand(command)
	}
	return nil
}

// admitProxiedCommand records command, which accompanies a proxy's result for group, unless it may be of another history than the
// observed one. No leader has compared the two, but a restore ends every proposer. After a change of the proposer, a direct read decides.
func (h *restoreDetector) admitProxiedCommand(group uint64, command *wire.AppliedCommand) bool {
	if h == nil {
		return true
	}
	h.mutex.Lock()
	observed := h.intervals[h.findIndex(group)].command
	h.mutex.Unlock()
	if command.GetProposer().GetId() != observed.GetProposer().GetId() || command.GetRecoveryNumber() != observed.GetRecoveryNumber() {
		return false
	}
	if command.GetProposer().GetSequence() > observed.GetProposer().GetSequence() {
		h.recordCommand(command)
	}
	return true
}

func (h *restoreDetector) recordCommand(command *wire.AppliedCommand) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if command.LastGroup != math.MaxUint64 {
		h.splitAt(command.LastGroup + 1)
	}
	for index := h.splitAt(command.FirstGroup); index < len(h.intervals) && h.intervals[index].firstGroup <= command.LastGroup; index++ {
		previous := h.intervals[index].command
		if cmp.Or(cmp.Compare(command.RecoveryNumber, previous.GetRecoveryNumber()), cmp.Compare(command.Proposer.GetSequence(), previous.GetProposer().GetSequence())) > 0 {
			h.intervals[index].command = command
		}
	}
}

// findIndex returns the index of the interval that contains group.
func (h *restoreDetector) findIndex(group uint64) int {
	index, isFirstGroup := slices.BinarySearchFunc(h.intervals, group, func(interval observedInterval, group uint64) int { return cmp.Compare(interval.firstGroup, group) })
	if isFirstGroup {
		return index
	}
	return index - 1
}

// splitAt makes group the first one of an interval, and returns its index.
func (h *restoreDetector) splitAt(group uint64) int {
	index := h.findIndex(group)
	if h.intervals[index].firstGroup != group {
		h.intervals = slices.Insert(h.intervals, index+1, observedInterval{group, h.intervals[index].command})
		index++
	}
	return index
}
