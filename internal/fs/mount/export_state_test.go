package mount

import (
	"fmt"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
)

func (m *Mount) findRootChild(name string) *node {
	return m.server.nodes.findBinding(nodeName{fuse.FUSE_ROOT_ID, name})
}

// StartMoveToCurrentName acts as a lookup of name, in the root, that the end of another move has overtaken.
func (m *Mount) StartMoveToCurrentName(name string) (hasEnded func() bool) {
	file := m.findRootChild(name)
	m.server.startFileMove(file, m.server.nodes.getName(file))
	return func() bool {
		_, isMoving := m.server.submounts.movingNodes.Load(file)
		return !isMoving
	}
}

// SetSpliceBarriers makes the mount act as before or after the mark of its filesystem, and returns the former state.
func (m *Mount) SetSpliceBarriers(isEnabled bool) bool {
	return m.server.hasSpliceBarriers.Swap(isEnabled)
}

// BlockSplices is nodeCache.blockSplices for name, in the root.
func (m *Mount) BlockSplices(name string) bool {
	return m.server.getCache(m.findRootChild(name)).blockSplices()
}

// DescribeBarrierDescriptors holds a splice barrier on name, in the root. For each thread
// in an own call, it returns the fdinfo at the number of server.filesystemGroup, or "" if that is closed.
func (m *Mount) DescribeBarrierDescriptors(t *testing.T, name string) (descriptions []string) {
	cache := m.server.getCache(m.findRootChild(name))
	addExpiries := func(count int) {
		cache.mutex.Lock()
		defer cache.mutex.Unlock()
		cache.runningExpiryCount += count
	}
	addExpiries(1)
	defer addExpiries(-1)
	require.Eventually(t, cache.startSpliceBarrier, time.Minute, time.Millisecond) // Other tests share the slots.
	threads, err := os.ReadDir("/proc/self/task")
	require.NoError(t, err)
	for _, thread := range threads {
		if threadID, _ := strconv.Atoi(thread.Name()); m.server.findOwnCall(uint32(threadID)) != nil {
			description, _ := os.ReadFile(fmt.Sprintf("/proc/self/task/%d/fdinfo/%d", threadID, m.server.filesystemGroup))
			descriptions = append(descriptions, string(description))
		}
	}
	return descriptions
}
