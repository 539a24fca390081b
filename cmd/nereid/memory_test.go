package main

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// testTargetBytes is the same for all tests, because each call of updateMemoryLimit repeats itself until the process ends.
const testTargetBytes = 64 << 20

func collectUntil(t *testing.T, isExpected func(limit int64) bool) {
	require.Eventually(t, func() bool {
		runtime.GC()
		return isExpected(debug.SetMemoryLimit(-1))
	}, time.Minute, time.Millisecond)
}

func TestMemoryLimitFollowsLiveHeapAboveTarget(t *testing.T) {
	updateMemoryLimit(testTargetBytes)
	live := make([]byte, 2*testTargetBytes)
	collectUntil(t, func(limit int64) bool { return limit >= 3*testTargetBytes })
	runtime.KeepAlive(live)
	collectUntil(t, func(limit int64) bool { return limit == testTargetBytes })
}

func TestMemoryLimitLeavesHeadroomInAFragmentedHeap(t *testing.T) {
	updateMemoryLimit(testTargetBytes)
	objects := make([][]byte, 2*testTargetBytes>>10)
	for index := range objects {
		objects[index] = make([]byte, 1<<10)
	}
	for index := 0; index < len(objects); index += 2 {
		objects[index] = nil
	}
	// The limit lags a cycle behind, so an early goal can be that of the heap before the fragmentation.
	collectUntil(t, func(limit int64) bool { return limit < 3*testTargetBytes })
	collectUntil(t, func(int64) bool {
		samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}}
		metrics.Read(samples)
		return samples[1].Value.Uint64() >= samples[0].Value.Uint64()*11/10
	})
	runtime.KeepAlive(objects)
}
