package replication

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nereidfs/nereid/internal/replication/raftlog"
	"github.com/nereidfs/nereid/internal/replication/support"
	"github.com/nereidfs/nereid/internal/rpc"
)

// Node-wide memory limits.
const (
	maxEntryCacheBytes = 64 << 20
	maxProposalBytes   = 64 << 20
	maxInboundBytes    = 64 << 20
	maxGatedBytes      = 32 << 20
)

// Host runs all replicas of one node.
type Host struct {
	config Config
	logger *slog.Logger
	// ctx ends when the host fails or is closed.
	ctx       context.Context
	cancel    context.CancelFunc
	stopOnce  sync.Once
	closeOnce sync.Once
	// taskMutex orders each tasks.Add before the cancellation of ctx, and so before tasks.Wait.
	taskMutex sync.RWMutex
	tasks     sync.WaitGroup

	replicas  *replicaTable
	logs      *raftlog.Store
	logWriter *logWriter
	scheduler *scheduler
	snapshots *snapshotTransfers
	history   *writeHistory

	peerMutex sync.RWMutex
	peers     map[uint64]*peer

	// diskConfirmed is closed when the replicas start to run.
	diskConfirmed chan struct{}
	// firstVoteTime is when the promises of the previous incarnation have expired.
	firstVoteTime time.Duration
	// avoidsLeadership is true while the clock is skewed or the disk is slow.
	avoidsLeadership      atomic.Bool
	syncMonitor           support.SyncMonitor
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
	history, err := beginIncarnation(config.Engine, records)
	if err != nil {
		return nil, fmt.Errorf("advance the write counter: %w", err)
	}
	h := &Host{
		config:         config,
		logger:         config.Logger,
		replicas:       newReplicaTable(),
		logs:           raftlog.NewStore(config.Engine, config.Payloads, maxEntryCacheBytes),
		scheduler:      newScheduler(),
		snapshots:      newSnapshotTransfers(),
		history:        history,
		peers:          map[uint64]*peer{},
		diskConfirmed:  make(chan struct{}),
		proposalBudget: semaphore.NewWeighted(maxProposalBytes),
	}
	if h.logger == nil {
		h.logger = slog.New(slog.DiscardHandler)
	}
	if history.hasPreviousIncarnation() {
		h.firstVoteTime = h.readClock() + support.Duration
	}
	h.ctx, h.cancel = context.WithCancel(context.Background())
	h.logWriter = startLogWriter(h)
	if err := h.loadRecords(records); err != nil {
		h.Close()
		return nil, fmt.Errorf("load replicas: %w", err)
	}
	rpc.HandleOneWay(config.Server, methodHeartbeat, h.receiveHeartbeat)
	rpc.HandleOneWay(config.Server, methodControlMessage, h.receiveMessage)
	rpc.HandleOneWay(config.Server, methodLogMessage, h.receiveMessage)
	rpc.Handle(config.Server, methodOfferSnapshot, h.handleSnapshotOffer)
	rpc.Handle(config.Server, methodFetchSnapshotPage, h.handleSnapshotPage)
	h.startTask(h.runHeartbeats)
	h.startTask(h.runCounterWriter)
	h.startTask(h.runRetention)
	h.startTask(h.runReplicas)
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
	if h.waitForDiskConfirmation() {
		close(h.diskConfirmed)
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
	return h.diskConfirmed
}

func (h *Host) isRunning() bool {
	return isClosed(h.diskConfirmed) && h.ctx.Err() == nil
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// stop silences the host. err is nil for an orderly stop.
func (h *Host) stop(err error) {
	h.stopOnce.Do(func() {
		h.taskMutex.Lock()
		h.cancel()
		h.taskMutex.Unlock()
		if err == nil {
			return
		}
		h.logger.Error("replication stopped", "error", err)
		if h.config.OnFailure != nil {
			h.config.OnFailure(err)
		}
	})
}

// beginTask makes Close wait for a call of h.tasks.Done. It returns false if the host has stopped.
func (h *Host) beginTask() bool {
	h.taskMutex.RLock()
	defer h.taskMutex.RUnlock()
	if h.ctx.Err() != nil {
		return false
	}
	h.tasks.Add(1)
	return true
}

// startTask runs task in a goroutine unless the host has stopped.
func (h *Host) startTask(task func()) {
	if h.beginTask() {
		go func() {
			defer h.tasks.Done()
			task()
		}()
	}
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
