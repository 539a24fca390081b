package gossip

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/knownbug"
)

func buildEpoch(previousNumber, startNumber, number uint64) *wire.NodeEpoch {
	return &wire.NodeEpoch{NodeId: 1, Number: number, LastStart: &wire.NodeEpoch_Interval{Start: previousNumber, End: startNumber}}
}

func TestRollbackMarksEveryLaterEpochOfTheOldDirectory(t *testing.T) {
	rolledBack := mergeEpochs(buildEpoch(10, 20, 20), buildEpoch(10, 30, 30))
	require.True(t, rolledBack.IsRolledBack)
	assert.True(t, mergeEpochs(rolledBack, buildEpoch(10, 30, 30)).IsRolledBack, "the same epoch")
	assert.True(t, mergeEpochs(rolledBack, buildEpoch(10, 30, 40)).IsRolledBack, "the next epoch of the same process")
	assert.True(t, mergeEpochs(rolledBack, buildEpoch(30, 40, 40)).IsRolledBack, "the next start of the old directory")
	assert.True(t, mergeEpochs(rolledBack, buildEpoch(10, 40, 40)).IsRolledBack, "a second rollback to the same snapshot")
}

func TestRollbackOfACopyDoesNotMarkItsOriginal(t *testing.T) {
	rolledBack := mergeEpochs(buildEpoch(10, 20, 20), buildEpoch(10, 30, 30))
	knownbug.ExpectFailure(t, "T81", func() error {
		if mergeEpochs(rolledBack, buildEpoch(20, 40, 40)).IsRolledBack {
			return errors.New("the next start of the current directory counts as a rollback")
		}
		return nil
	})
}
