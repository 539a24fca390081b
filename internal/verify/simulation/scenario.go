package simulation

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/verify/simulation/runner"
)

// scenario holds what a seed decides before the cluster starts. Its fields are exported for the log.
type scenario struct {
	NodeCount, MetadataRangeCount, DataRangeCount, CodedRangeCount int
	ErasureCode                                                    node.ErasureCode
	// AddsNode gives placement an empty node to fill during the workload.
	AddsNode    bool
	SplitBytes  int64
	RepairDelay time.Duration

	NetworkLatency, SyncLatency time.Duration
	// UsesRelays is false in half of the runs, because a relay hides a blocked link from the protocols above it.
	UsesRelays bool
	// YieldPeriod is the mean number of mutex acquisitions between two preemptions, or 0.
	YieldPeriod uint64

	ClientCount int
	// LeaseProbability is the share of the clients that use read leases.
	LeaseProbability float64
	// HotHolderCount is 1 or 2 if the clients use lease proxies, and otherwise 0.
	HotHolderCount int
	CallTimeout    time.Duration
	// ObserverProbability is the share of the changes that a second client reads directly before and after.
	ObserverProbability float64

	BurstCount    int
	BurstInterval time.Duration
	Workloads     []string
	Faults        []string
	// FaultInterval bounds the time between two faults of one injector.
	FaultInterval               time.Duration
	ChecksRecoding, ChecksLeaks bool
	HasSlowNodes, MergesRanges  bool
}

func drawScenario(seed uint64) scenario {
	s := scenario{
		NodeCount:           drawElement(3, 3, 3, 3, 3, 4, 5, 6, 6, 6, 7, 7, 7, 7, 7, 7, 8),
		MetadataRangeCount:  drawElement(1, 2, 4, 4, 6),
		DataRangeCount:      1 + rand.IntN(2),
		CodedRangeCount:     1 + rand.IntN(2),
		ErasureCode:         node.DefaultErasureCode,
		AddsNode:            drawBool(0.15),
		SplitBytes:          drawElement[int64](0, 0, 0, 1<<20),
		RepairDelay:         drawElement(2*time.Second, 5*time.Second, 15*time.Second),
		NetworkLatency:      drawElement(50*time.Microsecond, 500*time.Microsecond, 2*time.Millisecond),
		SyncLatency:         drawElement(200*time.Microsecond, 2*time.Millisecond, 10*time.Millisecond),
		YieldPeriod:         drawElement[uint64](0, 4, 32),
		ClientCount:         2 + rand.IntN(3),
		LeaseProbability:    drawElement(0, 0.7, 1, 1, 1),
		CallTimeout:         drawElement(500*time.Millisecond, 2*time.Second, kvclient.DefaultTimeout, kvclient.DefaultTimeout),
		ObserverProbability: drawElement(0, 0.2, 0.7),
		BurstCount:          20 + rand.IntN(20),
		BurstInterval:       drawElement(200*time.Millisecond, 400*time.Millisecond, 700*time.Millisecond, 1500*time.Millisecond),
		FaultInterval:       drawElement(time.Second, 3*time.Second, 8*time.Second),
		ChecksRecoding:      drawBool(0.4),
		ChecksLeaks:         drawBool(0.2),
	}
	if s.NodeCount == 8 && drawBool(0.5) {
		s.ErasureCode = "5+3"
	}
	for _, kind := range drawSubset(0.4, workloadKinds...) {
		s.Workloads = append(s.Workloads, kind.name)
	}
	kinds := slices.Concat(injectors...)
	if drawBool(0.1) {
		kinds = drawElement(rangeFaults, harmlessFaults)
	}
	for _, kind := range drawSubset(drawElement(0.1, 0.2, 0.4), kinds...) {
		s.Faults = append(s.Faults, kind.name)
	}
	s.UsesRelays, s.MergesRanges = drawBool(0.5), runner.MergesRanges(seed)
	if s.HasSlowNodes = seed >= firstSlowNodeSeed; s.HasSlowNodes {
		for _, kind := range drawSubset(0.5, slowNodeFaults...) {
			s.Faults = append(s.Faults, kind.name)
		}
	}
	s.HotHolderCount = drawElement(0, 0, 0, 1, 1, 2)
	return s
}

func (s scenario) listInjectors() [][]faultKind {
	if s.HasSlowNodes {
		return append(slices.Clip(injectors), slowNodeFaults)
	}
	return injectors
}

// harmlessFaults justify no error.
var harmlessFaults = slices.Concat(rangeFaults, modeFaults, []faultKind{restartFault, repairFault})

// permitsErrors is false if no call may fail and no session may expire at any time.
func (s scenario) permitsErrors() bool {
	return s.CallTimeout < kvclient.DefaultTimeout || slices.ContainsFunc(s.Faults, func(name string) bool {
		return !slices.ContainsFunc(harmlessFaults, func(kind faultKind) bool { return kind.name == name })
	})
}
