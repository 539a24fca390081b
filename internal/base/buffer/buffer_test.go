package buffer

import (
	"slices"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func getAddress(buffer *Buffer) uintptr {
	return uintptr(unsafe.Pointer(unsafe.SliceData(buffer.data)))
}

func TestArenaBuffersAreAlignedAndDisjoint(t *testing.T) {
	memory := make([]byte, len(arenaMemory))
	rapid.Check(t, func(t *rapid.T) {
		tested := newArena(memory)
		var live []*Buffer
		t.Repeat(map[string]func(*rapid.T){
			"allocate": func(t *rapid.T) {
				capacity := minArenaCapacity << rapid.IntRange(0, 3).Draw(t, "shift")
				added := tested.allocateBuffer(capacity)
				if added == nil {
					require.GreaterOrEqual(t, len(live), slabCount)
					return
				}
				require.Equal(t, capacity, cap(added.data))
				require.Zero(t, getAddress(added)%uintptr(min(capacity, hugePageBytes)))
				for _, other := range live {
					require.True(t, getAddress(added)+uintptr(capacity) <= getAddress(other) ||
						getAddress(other)+uintptr(cap(other.data)) <= getAddress(added))
				}
				added.referenceCount.Store(1)
				live = append(live, added)
			},
			"release": func(t *rapid.T) {
				if len(live) == 0 {
					t.Skip("no buffer is live")
				}
				index := rapid.IntRange(0, len(live)-1).Draw(t, "index")
				live[index].Release()
				live = slices.Delete(live, index, index+1)
			},
		})
		for _, remaining := range live {
			remaining.Release()
		}
		for range slabCount {
			require.NotNil(t, tested.allocateBuffer(slabBytes))
		}
	})
}

func TestAllocateUsesHeapWhenArenaIsFull(t *testing.T) {
	for index := range slabCount + 1 {
		allocated := Allocate(slabBytes - 1)
		defer allocated.Release()
		require.Len(t, allocated.Bytes(), slabBytes-1)
		require.Zero(t, getAddress(allocated)%Alignment)
		require.Equal(t, index < slabCount, allocated.arena != nil)
	}
	require.EqualValues(t, slabCount*slabBytes, GetArenaBytes())
}
