package kvserver

import (
	"context"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// maxRangeInlineBytes limits the stageable inline bytes that one range has in flight. They all pass through one leader and one Raft log.
const maxRangeInlineBytes = 2 << 20

// commitWithinInlineLimit aborts a transaction whose inline bytes exceed the limit of the range, so that its client stages them in other ranges.
func (r *rangeServer) commitWithinInlineLimit(ctx context.Context, transaction *wire.Transaction) (*wire.Outcome, error) {
	var byteCount int64
	for _, operation := range transaction.Operations {
		if write := operation.GetWriteExtent(); write.GetCanBeStaged() {
			byteCount += int64(len(write.Extent.GetData()))
		}
	}
	if byteCount == 0 || transaction.Id == nil {
		return r.commitWithDelegation(ctx, transaction)
	}
	if earlierBytes := r.inlineBytes.Add(byteCount) - byteCount; earlierBytes < maxRangeInlineBytes {
		defer r.inlineBytes.Add(-byteCount)
		return r.commitWithDelegation(ctx, transaction)
	}
	r.inlineBytes.Add(-byteCount)
	// The abort is in the log, because another copy of the request may have committed, or may arrive later.
	outcome, err := r.proposeForOutcome(ctx, &wire.Command{Group: transaction.AnchorGroup, Body: &wire.Command_Abort{Abort: transaction.Id}})
	if err != nil {
		return nil, err
	}
	if outcome.Status != wire.Outcome_ABORTED {
		return r.commitWithDelegation(ctx, transaction)
	}
	outcome = outcome.CloneVT()
	outcome.ExceedsInlineLimit = true
	return outcome, nil
}
