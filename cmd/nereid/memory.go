package main

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
)

// The targets leave room for memory outside the Go runtime, so that a node fits
// in 1 GiB and a mount in 256 MiB. See journal/design/garbage-collection.md.
const (
	defaultNodeMemoryTarget  = 896 << 20
	defaultMountMemoryTarget = 144 << 20
	minMemoryTarget          = 1 << 20

	// gcPercent trades memory below the target for fewer cycles, each of which also evicts pooled buffers.
	gcPercent = 200
	// earlierCycleCount cycles before the last one also count toward the estimate of the live memory.
	earlierCycleCount = 2
	// arenaShrinkInterval is the least time for which a burst keeps its large buffers.
	arenaShrinkInterval = 10 * time.Second
)

// configureGC makes the collector keep the process near targetBytes, unless GOGC or GOMEMLIMIT is set.
func configureGC(targetBytes int64) {
	go func() {
		for range time.Tick(arenaShrinkInterval) {
			buffer.ShrinkArena()
		}
	}()
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetGCPercent(gcPercent)
		updateMemoryLimit(targetBytes)
	}
}

// updateMemoryLimit runs after each cycle. It keeps the limit well above the live
// memory, because near a fixed limit the collector would run without pause.
//
// A cycle counts everything that is allocated during it as live, so one slow cycle would raise the limit, and
// thereby the process's peak. The estimate is therefore the minimum of this cycle's figure and earlierLiveBytes.
func updateMemoryLimit(targetBytes int64, earlierLiveBytes ...int64) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/memory/classes/total:bytes"},
	}
	metrics.Read(samples)
	recentLiveBytes := append([]int64{int64(samples[0].Value.Uint64() + samples[1].Value.Uint64())}, earlierLiveBytes...)
	liveBytes := slices.Min(recentLiveBytes)
	// The limit also covers the runtime's metadata and the free slots of partly used spans. The metadata and the slots can exceed half of liveBytes.
	overheadBytes := int64(samples[len(samples)-1].Value.Uint64())
	for _, sample := range samples[1 : len(samples)-1] {
		overheadBytes -= int64(sample.Value.Uint64())
	}
	debug.SetMemoryLimit(max(targetBytes-buffer.GetArenaBytes(), liveBytes*3/2, overheadBytes+liveBytes*5/4))
	// The next cycle frees this object. It holds a pointer so that it shares no allocation.
	runtime.AddCleanup(new(*byte), func(kept []int64) { updateMemoryLimit(targetBytes, kept...) }, recentLiveBytes[:min(len(recentLiveBytes), earlierCycleCount)])
}
