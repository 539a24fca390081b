package gossip

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/net/wire"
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
	assert.False(t, mergeEpochs(rolledBack, buildEpoch(20, 40, 40)).IsRolledBack)
}

// modelDirectory is the list of the epochs that a data directory has had.
type modelDirectory []*wire.NodeEpoch

// startRandomDirectory clones, restarts or continues one of directories, and returns it with the new epoch number.
func startRandomDirectory(random *rand.Rand, directories []modelDirectory, number uint64) modelDirectory {
	index := min(random.IntN(len(directories)+2), len(directories)-1)
	previous := directories[index][len(directories[index])-1]
	next := buildEpoch(previous.Number, number, number)
	if isJoin := index == len(directories)-1 && random.IntN(3) == 0; isJoin {
		next.LastStart = previous.LastStart
	}
	return append(slices.Clone(directories[index]), next)
}

func TestPeerMarksExactlyTheDirectoriesThatLackTheLastAcceptedEpoch(t *testing.T) {
	for seed := range uint64(2000) {
		random, first := rand.New(rand.NewPCG(seed, 0)), buildEpoch(0, 10, 10)
		directories, known, accepted := []modelDirectory{{first}}, first, first
		for number := uint64(20); number < 150; number += 10 {
			directory := startRandomDirectory(random, directories, number)
			started := directory[len(directory)-1]
			require.Equal(t, hashEpoch(mergeEpochs(started, known)), hashEpoch(mergeEpochs(known, started)), "seed %d", seed)
			directories, known = append(directories, directory), mergeEpochs(mergeEpochs(known, started), started)
			require.Equal(t, !slices.Contains(directory, accepted), known.IsRolledBack, "seed %d: %v after %v", seed, directory, accepted)
			if !known.IsRolledBack {
				accepted = started
			}
		}
	}
}

func TestPeersThatHaveAcceptedDifferentCopiesExemptNeither(t *testing.T) {
	third := buildEpoch(10, 40, 40)
	merged := mergeEpochs(mergeEpochs(buildEpoch(10, 20, 20), third), mergeEpochs(buildEpoch(10, 30, 30), third))
	assert.True(t, mergeEpochs(merged, buildEpoch(20, 50, 50)).IsRolledBack)
	assert.True(t, mergeEpochs(merged, buildEpoch(30, 50, 50)).IsRolledBack)
}
