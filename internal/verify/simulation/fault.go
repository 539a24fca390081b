package simulation

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/vfs"
)

const (
	maxOutageDuration = 8 * time.Second
	// maxLongOutageDuration exceeds the timeout of a session, and the timeout of a stalled disk.
	maxLongOutageDuration = 25 * time.Second
	maxStallDuration      = 3 * time.Second
	// maxClockDrift keeps any two clocks within the 11% that leases assume.
	maxClockDrift = 0.05
)

// faultKind is a fault whose function returns when it has ended.
type faultKind struct {
	name   string
	inject func(*faultInjector)
}

// injectors run concurrently, and each injects the faults of its list one at a time.
var injectors = [][]faultKind{
	{{"partition", (*faultInjector).partitionNetwork}, {"one-way-partition", (*faultInjector).blockLinks}, {"isolate-leader", (*faultInjector).isolateLeader},
		{"isolate-client", (*faultInjector).isolateClient}, {"reset-connections", (*faultInjector).resetConnections}},
	{{"lose-messages", (*faultInjector).loseMessages}, {"delay-messages", (*faultInjector).delayMessages},
		{"duplicate-messages", (*faultInjector).duplicateMessages}, {"mixed-message-faults", (*faultInjector).mixMessageFaults}},
	{{"crash-one", (*faultInjector).crashOneNode}, {"crash-several", (*faultInjector).crashSeveralNodes}, {"crash-all", (*faultInjector).crashAllNodes},
		{"restart-last-follower", (*faultInjector).restartLastFollower}, restartFault,
		{"wipe-disk", (*faultInjector).wipeDisk}, {"restore-disk", (*faultInjector).restoreDisk}, {"corrupt-payload", (*faultInjector).corruptPayloads},
		{"flip-engine-bits", (*faultInjector).flipEngineBits}, {"lose-tables", (*faultInjector).loseTables}, {"fail-table-reads", (*faultInjector).failTableReads}},
	{{"stall-disk", (*faultInjector).stallDisk}, {"stall-goroutines", (*faultInjector).stallGoroutines}, {"stall-leader", (*faultInjector).stallLeader},
		{"pause-node", (*faultInjector).pauseNode}, {"pause-client", (*faultInjector).pauseClient}},
	{{"clock-jump", (*faultInjector).stepClock}},
	{{"clock-drift", (*faultInjector).driftClocks}},
	{{"crash-client", (*faultInjector).crashClient}},
	rangeFaults,
	modeFaults,
	{repairFault},
	{fullDiskFault},
}

// faultInjector injects the faults of one run, and holds their state.
type faultInjector struct {
	simulation *simulation
	count      int
	// quietLock is held for reading during each fault that can keep nodes from
	// hearing each other, and for writing while a node returns with an old disk.
	quietLock sync.RWMutex
	// crashingIndexes holds the nodes of the crash in progress, which the cluster may still list as running.
	crashingIndexes []int
	// stalledDisk is nil unless the syncs of a node are blocked.
	stalledDisk *diskStall
	// addedSyncLatencies holds, by node index, the further duration of each sync of a slow disk.
	addedSyncLatencies map[int]time.Duration
	// fullUsages holds, by node index, what each full disk reports.
	fullUsages map[int]*vfs.DiskUsage
	// lastDeliveryTime is when every late or duplicated message has been sent.
	lastDeliveryTime time.Time
	// victimIndex is the only node that loses its disk or its payloads, because a range survives the loss of one replica.
	victimIndex int
	// hasCorruptPayloads is set once the payloads of the victim have been damaged.
	hasCorruptPayloads bool
	// corruptPartIDs holds the copies and fragments in which the victim has found damage.
	corruptPartIDs []wire.PayloadID
	// damagedIndexes holds the nodes whose engines a fault has damaged or made unreadable.
	damagedIndexes []int
	// flippedFiles names the engine files that have had a bit flipped.
	flippedFiles []string
	// unreadableIndexes holds the nodes that get EIO when they read a table.
	unreadableIndexes []int
	// lostNodeID is the ID that the victim had when it last lost writes.
	lostNodeID uint64
	// restartRequested holds, by node index, the channel of the last restart command.
	restartRequested map[int]chan struct{}
}

// injectFaults returns when the fault phase and every fault have ended.
func (f *faultInjector) injectFaults() {
	s := f.simulation
	f.victimIndex, f.restartRequested = rand.IntN(s.scenario.NodeCount), map[int]chan struct{}{}
	var running sync.WaitGroup
	for _, kinds := range s.scenario.listInjectors() {
		kinds = slices.DeleteFunc(slices.Clone(kinds), func(kind faultKind) bool { return !slices.Contains(s.scenario.Faults, kind.name) })
		running.Go(func() {
			for len(kinds) > 0 && clock.Sleep(s.faultPhase, drawDuration(s.scenario.FaultInterval)) && s.waitForBurst(6*s.getCommitLatency()) && f.waitForMerge() {
				kind := drawElement(kinds...)
				f.count++
				kind.inject(f)
				s.recordEvent("fault %s has ended", kind.name)
			}
		})
	}
	running.Wait()
}

// waitForOutage lets an outage last. Only a long one continues after the fault phase.
func (f *faultInjector) waitForOutage() {
	if drawBool(0.1) {
		time.Sleep(rand.N(maxLongOutageDuration))
	} else {
		clock.Sleep(f.simulation.faultPhase, drawDuration(maxOutageDuration))
	}
}

// runOutage calls begin, waits, and calls end.
func (f *faultInjector) runOutage(begin, end func()) {
	f.quietLock.RLock()
	defer f.quietLock.RUnlock()
	begin()
	f.waitForOutage()
	end()
}

func (s *simulation) listClientNames() (names []string) {
	for _, c := range s.clients {
		names = append(names, c.Name)
	}
	return names
}

func (s *simulation) listEndpointNames() []string {
	return append(s.cluster.ListAddresses(), s.listClientNames()...)
}

// separateEndpoints cuts side off from the other nodes, and from the other clients unless those reach both sides.
func (f *faultInjector) separateEndpoints(side []string) {
	s := f.simulation
	others := drawElement(s.cluster.ListAddresses(), s.listEndpointNames())
	f.runOutage(func() { f.partitionEndpoints(side, others) }, s.cluster.Heal)
}

func (f *faultInjector) partitionEndpoints(side, others []string) {
	others = slices.DeleteFunc(others, func(name string) bool { return slices.Contains(side, name) })
	f.simulation.recordEvent("fault: partition %v from %v", side, others)
	f.simulation.cluster.Network.Partition(side, others)
}

func (f *faultInjector) partitionNetwork() {
	f.separateEndpoints(drawSubset(0.4, f.simulation.listEndpointNames()...))
}

// isolateLeader leaves a client with the deposed leader, which must not answer it from stale state.
func (f *faultInjector) isolateLeader() {
	s := f.simulation
	_, leaderIndex := s.cluster.FindLeader(s.drawInode())
	f.separateEndpoints([]string{s.cluster.GetNodeName(leaderIndex), drawElement(s.listClientNames()...)})
}

func (f *faultInjector) blockLinks() {
	s := f.simulation
	f.runOutage(func() {
		for _, source := range drawSubset(0.3, s.listEndpointNames()...) {
			for _, destination := range drawSubset(0.5, s.listEndpointNames()...) {
				s.cluster.Network.Block(source, destination)
				s.recordEvent("fault: block %s to %s", source, destination)
			}
		}
	}, s.cluster.Heal)
}

// drawClient prefers the holder of a lock.
func (s *simulation) drawClient() *client {
	if slices.Contains(s.clients, s.lockHolder) && drawBool(0.7) {
		return s.lockHolder
	}
	return drawElement(s.clients...)
}

func (f *faultInjector) isolateClient() {
	s := f.simulation
	name := s.drawClient().Name
	s.recordEvent("fault: isolate %s", name)
	s.cluster.Network.Isolate(name)
	clock.Sleep(s.faultPhase, drawElement(rand.N(maxOutageDuration), rand.N(maxLongOutageDuration)))
	s.cluster.Heal()
}

func (f *faultInjector) resetConnections() {
	s := f.simulation
	f.quietLock.RLock()
	defer f.quietLock.RUnlock()
	name := drawElement(s.listEndpointNames()...)
	s.recordEvent("fault: reset the connections of %s", name)
	s.cluster.Network.ResetConnections(name)
}

// stallGoroutines delays random goroutines of all processes, as an overloaded machine does.
func (f *faultInjector) stallGoroutines() {
	period := drawElement[uint64](300, 3000)
	f.runGeneralOutage(func() {
		f.simulation.recordEvent("fault: one in %d mutex acquisitions stalls", period)
		f.simulation.scheduler.SetStalls(0, period, maxStallDuration.Nanoseconds())
	}, f.endStalls)
}

func (f *faultInjector) endStalls() {
	f.simulation.scheduler.SetStalls(0, 0, 0)
	time.Sleep(maxStallDuration)
}

// stallLeader cuts a leader off from the other nodes, and makes it slow to notice.
func (f *faultInjector) stallLeader() {
	s := f.simulation
	f.quietLock.RLock()
	defer f.quietLock.RUnlock()
	_, index := s.cluster.FindLeader(s.drawInode())
	s.recordEvent("fault: stall and isolate node%d", index)
	s.scheduler.SetStalls(getNodeProcess(index), drawElement[uint64](30, 100, 300), maxStallDuration.Nanoseconds())
	f.partitionEndpoints([]string{s.cluster.GetNodeName(index), drawElement(s.listClientNames()...)}, s.listEndpointNames())
	clock.Sleep(s.faultPhase, maxStallDuration)
	s.cluster.Heal()
	f.endStalls()
}

func (f *faultInjector) pauseNode() {
	f.quietLock.RLock()
	defer f.quietLock.RUnlock()
	index := rand.IntN(f.simulation.cluster.CountNodes())
	f.pauseProcess(f.simulation.cluster.GetNodeName(index), getNodeProcess(index), drawDuration(maxOutageDuration))
}

func (f *faultInjector) pauseClient() {
	paused := f.simulation.drawClient()
	f.pauseProcess(paused.Name, paused.process, drawElement(rand.N(maxOutageDuration), rand.N(maxLongOutageDuration)))
}

// pauseProcess acts like SIGSTOP and SIGCONT.
func (f *faultInjector) pauseProcess(name string, process int, duration time.Duration) {
	f.simulation.recordEvent("fault: pause %s for %v", name, duration)
	f.simulation.availability.pauseEndTimes[process] = time.Now().Add(duration)
	f.simulation.scheduler.PauseProcess(process, duration.Nanoseconds())
	time.Sleep(duration)
}

func (f *faultInjector) stepClock() {
	s := f.simulation
	index := rand.IntN(s.cluster.CountNodes())
	offset := time.Duration(drawElement(1, -1)*drawElement(1, 5, 100, 100_000)) * time.Second
	s.recordEvent("fault: step the wall clock of node%d by %v", index, offset)
	s.cluster.GetClock(index).StepWall(offset)
	f.waitForOutage()
	s.cluster.GetClock(index).StepWall(-offset)
}

// driftClocks leaves the clocks with the offsets that they have accumulated.
func (f *faultInjector) driftClocks() {
	s := f.simulation
	for index := range s.cluster.CountNodes() {
		rate := 1 + maxClockDrift*drawElement(-1, 1, 2*rand.Float64()-1)
		s.recordEvent("fault: the clock of node%d runs at rate %.3f", index, rate)
		s.cluster.GetClock(index).SetRate(rate)
	}
	<-s.faultPhase.Done()
	for index := range s.cluster.CountNodes() {
		s.cluster.GetClock(index).SetRate(1)
	}
}

// crashClient replaces a client with a new process.
func (f *faultInjector) crashClient() {
	s := f.simulation
	crashed := s.drawClient()
	s.recordEvent("fault: crash %s", crashed.Name)
	crashed.Crash()
	s.startClient()
	s.clients = slices.DeleteFunc(s.clients, func(c *client) bool { return c == crashed })
	s.workers.Go(crashed.close)
	clock.Sleep(s.faultPhase, rand.N(maxOutageDuration))
}
