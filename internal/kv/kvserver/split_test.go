package kvserver

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestDesignSizeHasFewRangesOnAnyNumberOfNodes(t *testing.T) {
	const usedBytes = 3 * 1.5e15
	for _, nodeCount := range []uint64{60, 250, 1000} {
		replicaCount := usedBytes / uint64(computeDataSplitBytes(usedBytes/nodeCount, usedBytes))
		assert.LessOrEqual(t, replicaCount/3, uint64(90_000), "%d nodes", nodeCount)
		assert.Less(t, replicaCount/nodeCount, uint64(5000), "%d nodes", nodeCount)
	}
}
