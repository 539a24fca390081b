package simulation

import (
	"math/rand/v2"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
)

// firstSlowNodeSeed and the later seeds add slowNodeFaults. The earlier seeds draw no random number for them.
const firstSlowNodeSeed = 1_000_000_000

// slowNodeFaults make some nodes slow for long enough that the timeouts of their peers grow.
var slowNodeFaults = []faultKind{
	{"slow-processors", (*faultInjector).slowProcessors}, {"slow-links", (*faultInjector).slowLinks}, {"slow-disks", (*faultInjector).slowDisks},
}

// runWithSlowNodes calls slowNode for each of indexes once in each period, for up to maxLongOutageDuration.
func (f *faultInjector) runWithSlowNodes(description string, indexes []int, period time.Duration, slowNode func(index int)) {
	s := f.simulation
	f.quietLock.RLock()
	defer f.quietLock.RUnlock()
	s.recordEvent("fault: the %s of nodes %v are slow", description, indexes)
	for endTime := time.Now().Add(rand.N(maxLongOutageDuration)); time.Now().Before(endTime) && s.faultPhase.Err() == nil; {
		for _, index := range indexes {
			slowNode(index)
		}
		clock.Sleep(s.faultPhase, period)
	}
}

func (f *faultInjector) drawSlowNodes() (indexes []int) {
	return drawSubset(drawElement(0.2, 0.6), rand.Perm(f.simulation.cluster.CountNodes())...)
}

// slowProcessors stops a node for a random part of each period, as a CPU quota does. The scheduler can pause only one process.
func (f *faultInjector) slowProcessors() {
	period := drawElement(500*time.Millisecond, time.Second, 2*time.Second)
	f.runWithSlowNodes("processors", []int{rand.IntN(f.simulation.cluster.CountNodes())}, period, func(index int) {
		f.simulation.scheduler.PauseProcess(getNodeProcess(index), (period/2 + rand.N(period/2)).Nanoseconds())
	})
	time.Sleep(period)
}

func (f *faultInjector) slowLinks() {
	s := f.simulation
	maxLatency, bytesPerSecond := drawElement(100*time.Millisecond, 400*time.Millisecond, time.Second), drawElement(0, 200_000, 2_000_000)
	f.runWithSlowNodes("links", f.drawSlowNodes(), time.Second, func(index int) {
		s.cluster.Network.SetAddedLatency(s.cluster.GetNodeName(index), rand.N(maxLatency))
		s.cluster.Network.LimitBandwidth(s.cluster.GetNodeName(index), bytesPerSecond)
	})
	for _, name := range s.cluster.ListAddresses() {
		s.cluster.Network.SetAddedLatency(name, 0)
		s.cluster.Network.LimitBandwidth(name, 0)
	}
}

func (f *faultInjector) slowDisks() {
	maxLatency := drawElement(100*time.Millisecond, 500*time.Millisecond, 1500*time.Millisecond)
	f.addedSyncLatencies = map[int]time.Duration{}
	f.runWithSlowNodes("disks", f.drawSlowNodes(), time.Second, func(index int) { f.addedSyncLatencies[index] = rand.N(maxLatency) })
	f.addedSyncLatencies = nil
}
