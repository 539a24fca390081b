package replication

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/kv/replication/liveness"
	"github.com/nereidfs/nereid/internal/kv/replication/raftlog"
	"github.com/nereidfs/nereid/internal/net/rpc"
)

// Node-wide memory limits.
const (
	maxEntryCacheBytes = 64 << 20
	maxProposalBytes   = 64 << 20
	maxInboundBytes    = 64 << 20
	maxGatedBytes      = 32 << 20
)

// idBitCount is the length of a random ID. An incarnation must be below 1<<63, because liveness.Link counts up from it.
const idBitCount = 63

// Host runs all replicas of one node.
type Host struct {
	config Config
	logger *slog.Logger
	// ctx ends when the host fails or is closed.
	ctx       context.Context
	tasks     *concurrent.Group
	stopOnce  sync.Once
	closeOnce sync.Once

	replicas     *replicaTable
	logs         *raftlog.Store
	logWriter    *logWriter
	scheduler    *scheduler
	incarnations *incarnationTable

	raftSnapshotSender   *raftSnapshotSender
	raftSnapshotReceiver *raftSnapshotReceiver
	merger               Merger

	peerMutex sync.RWMutex
	peers     map[uint64]*peer

	diskVerifier diskVerifier
	logFloors    logFloorTracker
	linkProber   linkProber
	// firstVoteTime is when the promises of the previous incarnation have expired.
	firstVoteTime time.Duration
	// avoidsLeadership is true while the clock is skewed or the disk or the link is slow.
	avoidsLeadership      atomic.Bool
	processorMonitor      liveness.ProcessorMonitor
	isStalled             atomic.Bool
	syncMonitor           liveness.SyncMonitor
	transferLimiter       transferLimiter
	slowAppends           clock.TransferProgress
	wonElectionCount      atomic.Uint64
	failoverCampaignCount atomic.Uint64

	proposalBudget *semaphore.Weighted
	// inboundBytes is the size of the entries that wait in mailboxes.
	inboundBytes atomic.Int64
	// gatedBytes is the size of the entries that wait in gates.
	gatedBytes atomic.Int64
}

// Open loads the replicas in config.Engine and starts to serve them. It does not
// wait for peers: the replicas stay stopped until DiskConfirmed is closed.
func Open(config Config) (*Host, error) {
	records, err := readReplicaRecords(config.Engine)
	if err != nil {
		return nil, fmt.Errorf("read replica records: %w", err)
	}
	if err := markLostRows(config, records); err != nil {
		return nil, fmt.Errorf("mark the replicas that lack rows: %w", err)
	}
	incarnations, err := beginIncarnation(config.Engine, records)
	if err != nil {
		return nil, fmt.Errorf("advance the write counter: %w", err)
	}
	config.WallClock = cmp.Or(config.WallClock, liveness.NewWallClock(config.Clock))
	h := &Host{
		config:          config,
		logger:          cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		replicas:        newReplicaTable(),
		logs:            raftlog.NewStore(config.Engine, maxEntryCacheBytes),
		scheduler:       newScheduler(),
		transferLimiter: newTransferLimiter(),
		incarnations:    incarnations,
		peers:           map[uint64]*peer{},
		proposalBudget:  semaphore.NewWeighted(maxProposalBytes),
	}
	if incarnations.hasPreviousIncarnation() {
		h.firstVoteTime = h.readClock() + liveness.Duration
	}
	h.raftSnapshotSender, h.raftSnapshotReceiver = newRaftSnapshotSender(h), newRaftSnapshotReceiver(h)
	h.merger.host, h.linkProber.host = h, h
	h.diskVerifier = diskVerifier{host: h, confirmed: make(chan struct{})}
	h.logFloors = logFloorTracker{host: h, caughtUp: make(chan struct{})}
	h.tasks, h.ctx = concurrent.NewGroup()
	h.logWriter = startLogWriter(h)
	if err := h.loadRecords(records); err != nil {
		h.Close()
		return nil, fmt.Errorf("load replicas: %w", err)
	}
	h.updateWallClock()
	rpc.HandleOneWay(config.Server, methodHeartbeat, h.receiveHeartbeat)
	rpc.HandleOneWay(config.Server, methodControlMessage, h.receiveMessage)
	rpc.HandleOneWay(config.Server, methodLogMessage, h.receiveMessage)
	rpc.Handle(config.Server, methodOfferSnapshot, h.raftSnapshotReceiver.handleSnapshotOffer)
	rpc.Handle(config.Server, methodFetchSnapshotPage, h.raftSnapshotSender.handleSnapshotPage)
	rpc.Handle(config.Server, methodListPositions, h.handleListPositions)
	rpc.Handle(config.Server, methodConfirmDescriptor, h.merger.handleConfirmation)
	rpc.Handle(config.Server, methodProbeLink, handleLinkProbe)
	h.tasks.StartTask(h.runHeartbeats)
	h.tasks.StartTask(h.linkProber.runLinkProbes)
	h.tasks.StartTask(h.linkProber.runLoadSampler)
	h.tasks.StartTask(h.diskVerifier.runCounterWriter)
	h.tasks.StartTask(h.logFloors.trackFloors)
	h.tasks.StartTask(h.runRetention)
	h.tasks.StartTask(h.runReplicas)
	return h, nil
}

// Close stops every goroutine of the host. Afterwards it does not use the engine.
func (h *Host) Close() {
	h.closeOnce.Do(func() {
		h.stop(nil)
		h.tasks.Wait()
		h.shutDownReplicas()
		h.logWriter.close()
	})
}

// runReplicas returns when the host has stopped and has failed the pending requests.
func (h *Host) runReplicas() {
	if h.diskVerifier.waitForDiskConfirmation() {
		close(h.diskVerifier.confirmed)
		h.announceStart()
		h.scheduler.run(h.ctx)
		h.shutDownReplicas()
	}
}

func (h *Host) shutDownReplicas() {
	for _, replica := range h.replicas.listAll() {
		replica.mutex.Lock()
		if !replica.isShutDown {
			replica.shutDown()
		}
		replica.mutex.Unlock()
	}
}

// DiskConfirmed returns a channel that is closed once the peers have confirmed
// the write counter and the replicas run.
func (h *Host) DiskConfirmed() <-chan struct{} {
	return h.diskVerifier.confirmed
}

func (h *Host) isRunning() bool {
	return isClosed(h.diskVerifier.confirmed) && h.ctx.Err() == nil
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// Stop ends all messages of the host at once, as a failure with cause does. It does not block.
func (h *Host) Stop(cause error) { h.stop(cause) }

// stop ends all messages of the host. err is nil for an orderly stop.
func (h *Host) stop(err error) {
	h.stopOnce.Do(func() {
		h.tasks.Cancel()
		if err == nil {
			return
		}
		h.logger.Error("replication stopped", "error", err)
		if h.config.OnFailure != nil {
			h.config.OnFailure(err)
		}
	})
}

func (h *Host) readClock() time.Duration {
	return h.config.Clock.ReadMonotonic()
}

// FindReplica returns the initialized replica that contains group, or nil.
func (h *Host) FindReplica(group uint64) *Replica {
	return h.replicas.findByGroup(group)
}

// ListReplicas returns the initialized replicas in group order.
func (h *Host) ListReplicas() []*Replica {
	return h.replicas.listInitialized()
}
