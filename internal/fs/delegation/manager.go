package delegation

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/base/metrics"
	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/logclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// bufferBytes limits the records of all holders of a client. Above
	// pressureBytes, the holders that have more than the mean checkpoint early.
	bufferBytes   = wire.MaxClientRecordBytes
	pressureBytes = bufferBytes * 3 / 4
	// closeTimeout limits the returns in Close. The nodes revoke what remains.
	closeTimeout = 2 * time.Second
)

// Counts holds the totals of one client since it started.
type Counts struct {
	Grants, Records, Checkpoints, Returns, Revocations uint64
}

// Config configures a Manager.
type Config struct {
	KV     *kvclient.Client
	Store  *content.Store
	Logger *slog.Logger
}

// Manager holds the delegations of one client. It is safe for concurrent use.
type Manager struct {
	kv        *kvclient.Client
	logClient *logclient.Client
	store     *content.Store
	logger    *slog.Logger

	budget *semaphore.Weighted
	// bufferedBytes is the part of budget that holders have.
	bufferedBytes, holderCount atomic.Int64
	// holders has a key for each *holder that has not ended.
	holders sync.Map

	grantCount, recordCount, checkpointCount, returnCount, revocationCount atomic.Uint64

	// lifetime ends at Close.
	lifetime context.Context
	tasks    *concurrent.Group
}

// NewManager returns a Manager. The caller must Close it before it closes config.Store.
func NewManager(config Config) *Manager {
	manager := &Manager{kv: config.KV, logClient: logclient.New(config.KV), store: config.Store, logger: config.Logger, budget: semaphore.NewWeighted(bufferBytes)}
	manager.tasks, manager.lifetime = concurrent.NewGroup()
	return manager
}

// Close returns the delegations, and stops the background work.
func (m *Manager) Close() {
	ctx, cancel := context.WithTimeout(m.lifetime, closeTimeout)
	defer cancel()
	var returns sync.WaitGroup
	for held := range m.holders.Range {
		returns.Go(func() { _ = held.(*holder).Return(ctx) }) // The log has every acknowledged write.
	}
	returns.Wait()
	m.tasks.Cancel()
	m.tasks.Wait()
}

// GetCounts returns the totals so far.
func (m *Manager) GetCounts() Counts {
	return Counts{
		Grants: m.grantCount.Load(), Records: m.recordCount.Load(), Checkpoints: m.checkpointCount.Load(),
		Returns: m.returnCount.Load(), Revocations: m.revocationCount.Load(),
	}
}

// WriteMetrics writes the counts.
func (c Counts) WriteMetrics(w metrics.Writer) {
	w.WriteCounter("delegation_grants_total", "Write delegations that the client was granted.", float64(c.Grants))
	w.WriteCounter("delegation_records_total", "Writes that were sent to the log of a delegation.", float64(c.Records))
	w.WriteCounter("delegation_checkpoints_total", "Checkpoints of write delegations that continued afterwards.", float64(c.Checkpoints))
	w.WriteCounter("delegation_returns_total", "Write delegations that the client ended.", float64(c.Returns))
	w.WriteCounter("delegation_revocations_total", "Write delegations of the client that a node ended.", float64(c.Revocations))
}

// closeLog deletes log in the background. Its delegation has ended, or was never asked for.
func (m *Manager) closeLog(log *wire.LogDescriptor) {
	m.tasks.StartTask(func() { _ = m.logClient.CloseLog(m.lifetime, log) }) // Its nodes close a log that stays idle.
}

// abandonLog is closeLog for a log whose delegation may have been granted, and has no records.
func (m *Manager) abandonLog(log *wire.LogDescriptor) {
	m.tasks.StartTask(func() {
		if _, err := m.kv.Settle(m.lifetime, log.AnchorGroup, log.DelegationId, false); err == nil {
			m.closeLog(log)
		}
	})
}
