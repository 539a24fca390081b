package buffer

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryProcessorReusesTheSameSocketBuffer(t *testing.T) {
	tested, expected := &newPools()[getPoolIndex(minArenaCapacity)], &Buffer{}
	for range 1000 {
		tested.addBuffer(expected)
		taken := make(chan *Buffer)
		go func() { taken <- tested.takeBuffer() }()
		require.Same(t, expected, <-taken)
	}
	require.Nil(t, tested.takeBuffer())
}
