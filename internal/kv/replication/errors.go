package replication

import (
	"errors"
	"fmt"
)

var (
	// ErrNotLeader means that the replica does not lead its range. A proposal
	// that fails with it is never applied.
	ErrNotLeader = errors.New("replica is not the leader of its range")
	// ErrFrozen is the ErrNotLeader of a range that takes part in a merge.
	ErrFrozen = fmt.Errorf("range is frozen for a merge: %w", ErrNotLeader)
	// ErrUnknownOutcome means that the replica lost leadership or stopped after it
	// accepted a proposal, which may still be applied.
	ErrUnknownOutcome = errors.New("outcome of the proposal is unknown")
	// ErrDescriptorChanged means that a split or a membership change was based on
	// another generation, or overlapped another change. It had no effect.
	ErrDescriptorChanged = errors.New("range descriptor changed")
	// ErrReplicaRemoved means that the replica was removed from this node, or that the host is closed.
	ErrReplicaRemoved = errors.New("replica was removed")
	// ErrStaleDisk means that the disk has lost writes that this node acknowledged.
	// The node must discard its data and join under a new node ID.
	ErrStaleDisk = errors.New("disk is older than writes that this node acknowledged")
)
