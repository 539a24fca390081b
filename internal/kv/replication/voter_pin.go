package replication

import (
	"context"
	"fmt"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const voterPinPollInterval = 10 * time.Millisecond

// VoterPinner is an optional interface of a StateMachine whose voters hold state that no snapshot carries.
type VoterPinner interface {
	// PinsVoters runs under the replica's read lock, and delays a change of the voters. It must not become
	// true while the range has a learner, so a false result holds until the change that promotes it.
	// A test at apply would not do, because a replica that lacks rows cannot repeat it.
	PinsVoters() bool
}

func (r *Replica) waitForUnpinnedVoters(ctx context.Context) error {
	pinner, isPinned := r.GetStateMachine().(VoterPinner)
	for isPinned {
		err := r.Read(ctx, func(*wire.RangeDescriptor) error {
			isPinned = pinner.PinsVoters()
			return nil
		})
		if err != nil {
			return err
		}
		if isPinned && !clock.Sleep(ctx, voterPinPollInterval) {
			return fmt.Errorf("range %x still has an open delegation log: %w", r.rangeID, ctx.Err())
		}
	}
	return nil
}
