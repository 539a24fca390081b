package kvserver

import (
	"context"
	"errors"
	"fmt"

	"github.com/nereidfs/nereid/internal/net/wire"
)

var errStateLost = errors.New("the range lacks a change that the client has seen")

// checkObservedCommand refuses request if its sender has seen a command that the range has lost, such as by a restore.
// It affects no other request, so a forged command harms only its sender.
func (r *rangeServer) checkObservedCommand(ctx context.Context, request *wire.RangeRequest) error {
	observed := request.ObservedCommand
	// Payloads never change, and any replica serves them.
	if observed == nil || request.GetReadBytes() != nil {
		return nil
	}
	switch descriptor := r.replica.GetDescriptor(); {
	case observed.RecoveryNumber < descriptor.GetRecoveryNumber():
		return nil // An administrator has accepted the loss.
	case observed.RecoveryNumber > descriptor.GetRecoveryNumber():
		return fmt.Errorf("%w: a recovery has replaced range %016x", errNoReplica, descriptor.RangeId)
	case r.HasRecentCommand(observed.Proposer):
		return nil
	}
	findCommand := func(descriptor *wire.RangeDescriptor) error {
		if !descriptor.ContainsGroup(request.Group) {
			return errNoReplica
		}
		if hasCommand, err := r.HasCommand(observed.Proposer); hasCommand || err != nil {
			return err
		}
		return fmt.Errorf("%w: command %d of range %016x", errStateLost, observed.Proposer.GetSequence(), descriptor.RangeId)
	}
	if r.replica.View(findCommand) == nil {
		return nil
	}
	// Only the current leader is certain to have applied every command that a client has seen.
	return r.replica.Read(ctx, findCommand)
}

// describeLastCommand returns nil on a follower, which may apply a command before its leader does.
func (r *rangeServer) describeLastCommand() *wire.AppliedCommand {
	// The descriptor is read later, so the command precedes any split that its bounds do not show.
	proposer := r.GetLastCommand()
	descriptor := r.replica.GetDescriptor()
	if proposer == nil || !r.replica.IsLeader() {
		return nil
	}
	return &wire.AppliedCommand{Proposer: proposer, RecoveryNumber: descriptor.GetRecoveryNumber(), FirstGroup: descriptor.FirstGroup, LastGroup: descriptor.LastGroup}
}
