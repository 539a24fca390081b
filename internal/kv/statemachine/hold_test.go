package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/net/wire"
)

func TestReadersLeaveHoldsToOthers(t *testing.T) {
	r := newTestRange(t)
	acquireHold := func(readerID uint64) error {
		return r.apply(&wire.Command{Body: &wire.Command_Hold{Hold: &wire.HoldRequest{HoldId: uint64(len(r.state.Holds)), LastGroup: group, ReaderId: readerID}}}).Err
	}
	for readerID := uint64(1); readerID <= maxReadersHoldCount/maxReaderHoldCount; readerID++ {
		require.NoError(t, acquireHold(readerID))
		for range maxReaderHoldCount - 1 {
			r.state.Holds = append(r.state.Holds, &wire.Hold{HoldId: uint64(len(r.state.Holds)), ReaderId: r.state.Holds[len(r.state.Holds)-1].ReaderId})
		}
		require.ErrorIs(t, acquireHold(readerID), ErrTooManyHolds)
	}
	require.ErrorIs(t, acquireHold(100), ErrTooManyHolds)
	require.NoError(t, acquireHold(0))
}
