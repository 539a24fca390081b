package gossip

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/net/wire"
)

func TestRollbackMarksOnlyTheEpochsOfTheOldDirectory(t *testing.T) {
	buildEpoch := func(previousNumber, startNumber, number uint64) *wire.NodeEpoch {
		return &wire.NodeEpoch{NodeId: 1, Number: number, LastStart: &wire.NodeEpoch_Interval{Start: previousNumber, End: startNumber}}
	}
	rolledBack := mergeEpochs(buildEpoch(10, 20, 20), buildEpoch(10, 30, 30))
	require.True(t, rolledBack.IsRolledBack)
	assert.True(t, mergeEpochs(rolledBack, buildEpoch(10, 30, 30)).IsRolledBack, "the same epoch")
	assert.True(t, mergeEpochs(rolledBack, buildEpoch(10, 30, 40)).IsRolledBack, "the next epoch of the same process")
	assert.True(t, mergeEpochs(rolledBack, buildEpoch(30, 40, 40)).IsRolledBack, "the next start of the old directory")
	assert.False(t, mergeEpochs(rolledBack, buildEpoch(20, 40, 40)).IsRolledBack, "the next start of the current directory")
}
