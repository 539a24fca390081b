package simulation

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"sync"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/replication"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/vfs"
	"github.com/nereidfs/nereid/internal/verify/simulation/runner"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// maxAllocationCount corresponds to about one minute of CPU time. A typical seed needs a thirtieth of it.
const maxAllocationCount = 60_000_000

// Scheduler controls the patched Go runtime.
type Scheduler interface {
	SetSeed(seed uint64)
	// SetYieldPeriod makes one in period mutex acquisitions yield first. 0 disables.
	SetYieldPeriod(period uint64)
	// SetProcess assigns the calling goroutine, and the goroutines that it starts later, to a simulated process.
	SetProcess(process int)
	// SetStalls makes one in period mutex acquisitions of process, or of all if it is 0, sleep first. A period of 0 disables.
	SetStalls(process int, period uint64, maxNanoseconds int64)
	// PauseProcess stops each goroutine of process at its next mutex acquisition, until nanoseconds from now.
	PauseProcess(process int, nanoseconds int64)
}

// simulation is the state of one run.
type simulation struct {
	t            *testing.T
	scheduler    Scheduler
	scenario     scenario
	logger       *slog.Logger
	cluster      *testcluster.Cluster
	history      *history
	workloads    []workload
	faults       faultInjector
	coding       codingObservations
	merges       mergeCounts
	availability availability
	// clients holds the clients that have not crashed.
	clients            []*client
	startedClientCount int
	// fileSystems holds the filesystem of every client, for its counters.
	fileSystems []*fs.FileSystem
	// lockHolder is the last client that took a lock or began a stream, for faults to aim at.
	lockHolder *client
	// mergingReplica is nil, or the right leader of the merge in progress, for faults to aim at.
	mergingReplica *replication.Replica
	// inodes holds the inodes that workloads have created, for range faults to aim at.
	inodes []uint64
	// snapshotWorkload is nil, or one of workloads. snapshotCount counts the creations that succeeded during the faults.
	snapshotWorkload *snapshotWorkload
	snapshotCount    int

	// faultPhase ends when no more faults and bursts may start.
	faultPhase context.Context
	// workers counts the goroutines that make calls.
	workers sync.WaitGroup
}

// Run simulates one seed, and prints each violation and a summary. It must be the only test of its process.
func Run(t *testing.T, seed uint64, scheduler Scheduler, logOutput io.Writer) {
	cryptotest.SetGlobalRandom(t, seed)
	s := &simulation{scheduler: scheduler, history: newHistory(), coding: newCodingObservations()}
	s.faults.simulation = s
	s.availability = availability{descriptors: map[uint64]*wire.RangeDescriptor{}, pauseEndTimes: map[int]time.Time{}}
	var lastRandom uint64
	synctest.Test(t, func(t *testing.T) {
		scheduler.SetSeed(seed)
		s.t, s.logger = t, newLogger(corruptionDetector{logOutput, s})
		startCollector(t)
		go reportProgress(t.Context())
		s.runScenario(seed)
		lastRandom = rand.Uint64()
	})
	s.t = t
	s.checkAllocations()
	debug.SetGCPercent(200)
	stepCount := s.history.checkLinearizability(s.reportViolation)
	// lastRandom depends on the number of scheduling decisions, so it reveals a divergence that no call saw.
	fmt.Printf("summary: digest=%x-%x calls=%d unknown=%d faults=%d %s %s %s snapshots=%d steps=%d\n",
		s.history.digest.Sum(nil)[:8], lastRandom, s.history.callCount, s.history.unknownCount, s.faults.count,
		s.formatDelegationCounts(), s.formatCodingCounts(), s.merges, s.snapshotCount, stepCount)
}

// checkAllocations finds a busy retry loop that advances virtual time. Unlike a timeout, it does not depend on the load of the machine.
func (s *simulation) checkAllocations() {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:objects"}}
	metrics.Read(samples)
	count := samples[0].Value.Uint64()
	if fmt.Printf("allocations: %d\n", count); count > maxAllocationCount {
		s.reportViolation("bounded work", "the run has allocated %d objects, and the limit is %d", count, maxAllocationCount)
	}
}

// reportProgress tells package runner that virtual time advances.
func reportProgress(ctx context.Context) {
	for clock.Sleep(ctx, 5*time.Second) {
		fmt.Println("progress: 5 s of virtual time")
	}
}

// newLogger formats every record even if output discards it, so that printing does not change the run.
func newLogger(output io.Writer) *slog.Logger {
	startTime := time.Now()
	return slog.New(slog.NewTextHandler(output, &slog.HandlerOptions{
		Level: slog.LevelDebug,
		ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey && attribute.Value.Kind() == slog.KindTime {
				return slog.Float64(slog.TimeKey, float64(attribute.Value.Time().Sub(startTime).Microseconds())/1e6)
			}
			return attribute
		},
	}))
}

// corruptionDetector reads the log. A node that found damage after a mere crash would hide that by
// repairing itself. Damage that a fault has caused must be repaired without the loss of the store.
type corruptionDetector struct {
	output     io.Writer
	simulation *simulation
}

func (d corruptionDetector) Write(line []byte) (int, error) {
	isExpected := func(index int) bool {
		// A caller may log the error with which that node has answered.
		isOfNode := isLoggedByNode(line, index) || bytes.Contains(line, fmt.Appendf(nil, "node%d: ", index))
		return isOfNode && !bytes.Contains(line, []byte("as a new node"))
	}
	if bytes.Contains(line, []byte(engine.ErrCorrupt.Error())) && !slices.ContainsFunc(d.simulation.faults.damagedIndexes, isExpected) {
		d.simulation.reportViolation("recovery", "%s", bytes.TrimSpace(line))
	}
	d.simulation.observeCorruptPart(line)
	d.simulation.merges.observeLogLine(line)
	return d.output.Write(line)
}

func isLoggedByNode(line []byte, index int) bool {
	return bytes.Contains(line, fmt.Appendf(nil, " process=node%d ", index))
}

// startCollector collects garbage while every other goroutine is blocked, where it cannot change their order.
func startCollector(t *testing.T) {
	const minGrowthBytes = 24 << 20
	ctx, cancel := context.WithCancel(context.Background())
	var collector sync.WaitGroup
	t.Cleanup(func() {
		cancel()
		collector.Wait()
	})
	collector.Go(func() {
		samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}}
		for clock.Sleep(ctx, 250*time.Millisecond) {
			synctest.Wait()
			if metrics.Read(samples); samples[0].Value.Uint64() > samples[1].Value.Uint64()*3/2+minGrowthBytes {
				runtime.GC()
			}
		}
	})
}

func (s *simulation) reportViolation(property, format string, arguments ...any) {
	fmt.Printf("violation of %s: %s\n", property, fmt.Sprintf(format, arguments...))
	s.t.Fail()
}

func (s *simulation) runScenario(seed uint64) {
	if seed%relocatingSeedPeriod == 0 {
		s.coding.relocation = content.RelocateAlways
	}
	s.scenario = drawScenario(seed)
	s.logger.Info("scenario", "seed", seed, "settings", fmt.Sprintf("%+v", s.scenario))
	s.scheduler.SetYieldPeriod(s.scenario.YieldPeriod)
	s.startCluster(seed)
	s.createWorkloads(seed)
	ctx, stopMonitor := context.WithCancel(context.Background())
	var monitor sync.WaitGroup
	defer monitor.Wait()
	defer stopMonitor()
	monitor.Go(func() { s.monitorPayloads(ctx) })
	monitor.Go(func() { s.monitorOutages(ctx) })
	s.runFaultPhase()
	for _, check := range []func(){s.checkLiveness, s.checkSessions, s.checkMergesEnd, s.checkSnapshots, s.checkRecoding, s.checkUsage, s.checkFilesystem, s.checkDelegationsEnd, stopMonitor, s.checkLeaks} {
		if !s.t.Failed() {
			check()
		}
	}
	for _, c := range s.clients {
		c.close()
	}
}

func (s *simulation) startCluster(seed uint64) {
	s.cluster = testcluster.Start(s.t, testcluster.Config{
		NodeCount: s.scenario.NodeCount, MetadataRangeCount: s.scenario.MetadataRangeCount, DataRangeCount: s.scenario.DataRangeCount,
		CodedRangeCount: s.scenario.CodedRangeCount, ErasureCode: s.scenario.ErasureCode,
		Seed: seed, RunsPlacement: true, RunsMaintenance: true, UsesRelays: s.scenario.UsesRelays, Logger: s.logger,
		ConfigureNode: func(index int, config *node.Config) {
			// The node starts on this goroutine, whose caller leaves the process again.
			s.scheduler.SetProcess(getNodeProcess(index))
			config.SplitBytes, config.RepairDelay = s.scenario.SplitBytes, s.scenario.RepairDelay
			config.HotHolderCount = s.scenario.HotHolderCount
			if s.scenario.MergesRanges {
				config.MergeDelay = mergeDelay
			}
			config.OnRestartRequest = func() { s.faults.requestRestart(index) }
			config.FS = slowFS{
				FS: s.faults.injectReadErrors(config.FS, index), waitForDisk: func() { s.faults.waitForDisk(index) },
				getFullUsage: func() *vfs.DiskUsage { return s.faults.fullUsages[index] },
			}
		},
		ConfigureClient: func(config *kvclient.Config) {
			config.Timeout, config.UsesLeases = s.scenario.CallTimeout, drawBool(s.scenario.LeaseProbability)
		},
	})
	s.scheduler.SetProcess(0)
	s.cluster.Network.SetLatency(s.scenario.NetworkLatency/2, s.scenario.NetworkLatency)
}

func (s *simulation) createWorkloads(seed uint64) {
	creator := s.newClient()
	defer creator.close()
	for _, kind := range workloadKinds {
		if slices.Contains(s.scenario.Workloads, kind.name) {
			s.workloads = append(s.workloads, kind.create(s, creator))
		}
	}
	if runner.MergesRanges(seed) && seed%projectSeedPeriod == 0 {
		s.workloads = append(s.workloads, newProjectWorkload(s, creator))
	}
	if runner.TakesSnapshots(seed) {
		s.snapshotWorkload = newSnapshotWorkload(s, creator)
		s.workloads = append(s.workloads, s.snapshotWorkload)
	}
}

// runFaultPhase returns when every fault has ended. Calls may still be in progress.
func (s *simulation) runFaultPhase() {
	if s.scenario.AddsNode {
		s.cluster.AddNode()
		s.scheduler.SetProcess(0)
	}
	var cancel context.CancelFunc
	s.faultPhase, cancel = context.WithTimeout(context.Background(), time.Duration(s.scenario.BurstCount)*s.scenario.BurstInterval)
	defer cancel()
	for range s.scenario.ClientCount {
		s.startClient()
	}
	s.workers.Go(s.monitorDelegations)
	if s.scenario.MergesRanges {
		s.workers.Go(s.faults.injectMerges)
	}
	s.faults.injectFaults()
	<-s.faultPhase.Done()
	time.Sleep(time.Until(s.faults.lastDeliveryTime))
	s.logger.Info("all faults have ended")
}

// waitForBurst returns shortly after the next burst begins, or false if the fault phase is over.
func (s *simulation) waitForBurst(maxOffset time.Duration) bool {
	burstTime := time.Now().Truncate(s.scenario.BurstInterval).Add(s.scenario.BurstInterval)
	return clock.Sleep(s.faultPhase, time.Until(burstTime)+rand.N(maxOffset))
}

// getCommitLatency estimates the duration of one commit without faults.
func (s *simulation) getCommitLatency() time.Duration {
	return 4*s.scenario.NetworkLatency + s.scenario.SyncLatency
}

// Nodes are the positive processes of the Scheduler, and clients the negative ones.
func getNodeProcess(index int) int { return index + 1 }
