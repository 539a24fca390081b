package buffer

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestShrinkFreesOnlySlabsThatStayedUnused(t *testing.T) {
	a := newArena(make([]byte, len(arenaMemory)))
	held, freed := a.allocateBuffer(slabBytes), a.allocateBuffer(slabBytes)
	held.data[0], freed.data[0] = 1, 1
	a.freeSlot(freed.arenaOffset)
	a.shrink()
	assert.Equal(t, 2, a.usedSlabCount, "the second slab was needed recently")
	a.shrink()
	assert.Equal(t, 1, a.usedSlabCount)
	assert.Equal(t, []byte{1, 0}, []byte{held.data[0], freed.data[0]})
}
