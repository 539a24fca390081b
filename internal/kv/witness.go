package kv

import (
	"context"
	"os"

	"golang.org/x/sync/errgroup"

	"github.com/nereidfs/nereid/internal/wire"
)

// usesWitnesses turns on an UNSAFE prototype that times a commit in one round trip. It has the
// messages and syncs of CURP, but no conflict check, no evaluation and no replay by a new leader.
var usesWitnesses = os.Getenv("NEREID_UNSAFE_WITNESSES") != ""

func canWitness(transaction *wire.Transaction) bool {
	if !usesWitnesses || len(transaction.Operations) == 0 {
		return false
	}
	write := transaction.Operations[0].GetWriteExtent()
	return write != nil && write.Mode == wire.WriteExtent_AT_OFFSET && write.Extent.SourceId == 0
}

// commitWithWitnesses returns once every replica has synced transaction. The leader commits it afterwards.
func (c *Client) commitWithWitnesses(ctx context.Context, transaction *wire.Transaction) (*wire.Outcome, error) {
	route, err := c.findRoute(ctx, transaction.AnchorGroup)
	if err != nil {
		return nil, err
	}
	var calls errgroup.Group
	for _, replica := range route.Range.Replicas {
		calls.Go(func() error {
			request := newTransactionRequest(transaction)
			request.IsWitnessed = true
			_, _, err := c.sendAttempt(ctx, replica.NodeId, request, nil)
			return err
		})
	}
	return &wire.Outcome{Status: wire.Outcome_COMMITTED, Values: []*wire.Value{{}}}, calls.Wait()
}
