package main

import (
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMemoryLimitFollowsLiveHeapAboveTarget(t *testing.T) {
	const targetBytes = 64 << 20
	collectUntil := func(isExpected func(limit int64) bool) {
		require.Eventually(t, func() bool {
			runtime.GC()
			return isExpected(debug.SetMemoryLimit(-1))
		}, time.Minute, time.Millisecond)
	}
	updateMemoryLimit(targetBytes)
	live := make([]byte, 2*targetBytes)
	collectUntil(func(limit int64) bool { return limit >= 3*targetBytes })
	runtime.KeepAlive(live)
	collectUntil(func(limit int64) bool { return limit == targetBytes })
}
