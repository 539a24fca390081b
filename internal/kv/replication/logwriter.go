package replication

import (
	"cmp"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nereidfs/nereid/internal/kv/replication/liveness"
	"github.com/nereidfs/nereid/internal/kv/replication/raftlog"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/wal"
)

const (
	maxPendingWriteCount = 1024
	// diskStallTimeout is how long one sync may take before the node stops its
	// heartbeats, so that its ranges elect other leaders.
	diskStallTimeout = 10 * time.Second
)

// logWrite is a write of one replica, and the responses that wait for it.
type logWrite struct {
	replica *Replica
	// logEnd follows the write. It is 0 if the responses wait only for earlier writes.
	logEnd          wal.Position
	counterValue    uint64
	localResponses  []*raftpb.Message
	remoteResponses []*wire.RaftMessage
}

// logWriter is the group commit of a node. A worker commits its batch without
// waiting for the sync, and one goroutine covers all waiting batches with one
// sync and releases the responses of each replica in order.
//
// A batch is in the engine's log before the worker continues, so everything that
// the replica writes later (applies, truncations, splits) is ordered after it.
type logWriter struct {
	host *Host
	// counterValue is the last value that a write has drawn. Each write stores its
	// value in its replica's hard state, and the disk's value is the maximum. With
	// one key for the node, the workers would have to commit one at a time.
	counterValue atomic.Uint64
	queue        chan logWrite
	stopped      chan struct{}

	durableCounter atomic.Pointer[wire.WriteCounter]

	// These fields belong to checkStall. The log has been durable up to durableEnd for ticksSinceSync.
	durableEnd     wal.Position
	ticksSinceSync int
	// incarnationMutex orders the values that SyncWrites stores in the row of the incarnation.
	incarnationMutex sync.Mutex
}

func startLogWriter(host *Host) *logWriter {
	first := host.incarnations.first
	w := &logWriter{host: host, queue: make(chan logWrite, maxPendingWriteCount), stopped: make(chan struct{})}
	w.counterValue.Store(first.Value)
	w.durableCounter.Store(first)
	go w.run()
	return w
}

func (w *logWriter) run() {
	defer close(w.stopped)
	for write := range w.queue {
		if write.logEnd != 0 {
			w.waitForSync(write)
		}
		if w.host.ctx.Err() != nil {
			continue
		}
		for _, response := range write.remoteResponses {
			w.host.sendMessage(response)
		}
		write.replica.mailbox.post(func(inbox *inbox) {
			inbox.completedWriteCount++
			inbox.localResponses = append(inbox.localResponses, write.localResponses...)
		})
	}
}

func (w *logWriter) waitForSync(write logWrite) {
	w.host.syncMonitor.BeginSync(w.host.readClock())
	err := w.host.config.Engine.SyncTo(write.logEnd)
	w.host.syncMonitor.EndSync(w.host.readClock())
	if err != nil {
		w.host.stop(fmt.Errorf("sync the log: %w", err))
		return
	}
	w.publishCounter(write.counterValue)
}

// checkStall reports whether one sync has taken diskStallTimeout. The wait in waitForSync
// can also include an earlier sync. It is called in each liveness.TickInterval.
func (w *logWriter) checkStall() bool {
	h := w.host
	w.ticksSinceSync++
	if durableEnd := h.config.Engine.GetDurableLogEnd(); durableEnd != w.durableEnd {
		w.durableEnd, w.ticksSinceSync = durableEnd, 0
	}
	return min(h.syncMonitor.GetCurrentLatency(h.readClock()), time.Duration(w.ticksSinceSync+1)*liveness.TickInterval) >= diskStallTimeout
}

func (w *logWriter) publishCounter(value uint64) {
	for {
		durable := w.durableCounter.Load()
		if value <= durable.Value || w.durableCounter.CompareAndSwap(durable, &wire.WriteCounter{Incarnation: durable.Incarnation, Value: value}) {
			return
		}
	}
}

// SyncWrites makes the engine's earlier writes durable and advances the write counter,
// so that peers detect a disk that has lost them. It is for writes outside Raft.
func (h *Host) SyncWrites() error { return h.PrepareSync()() }

// PrepareSync returns SyncWrites for only the writes that precede this call. That needs no sync if another has begun meanwhile.
func (h *Host) PrepareSync() (syncWrites func() error) {
	w, incarnation := h.logWriter, h.incarnations.first.Incarnation
	w.incarnationMutex.Lock()
	counter := &wire.WriteCounter{Incarnation: incarnation, Value: w.counterValue.Add(1)}
	err := h.config.Engine.WriteBatch(engine.NoSync, func(batch *engine.Batch) error {
		return raftlog.WriteMessage(batch, encodeCounterKey(incarnationKeyPrefix, incarnation), counter)
	})
	w.incarnationMutex.Unlock()
	logEnd := h.config.Engine.GetLogEnd()
	return func() error { return h.completeSync(counter.Value, cmp.Or(err, h.config.Engine.SyncTo(logEnd))) }
}

func (h *Host) completeSync(counterValue uint64, err error) error {
	if err != nil {
		h.stop(fmt.Errorf("sync the log: %w", err))
		return err
	}
	h.logWriter.publishCounter(counterValue)
	if h.ctx.Err() != nil {
		return errHostNotRunning
	}
	return nil
}

// close waits for the queued writes. No write may be queued concurrently or later.
func (w *logWriter) close() {
	close(w.queue)
	<-w.stopped
}
