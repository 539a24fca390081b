package delegation

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/logclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// bufferBytes limits the records of all holders of a client. Above
	// pressureBytes, the holders that have more than the mean checkpoint early.
	bufferBytes   = wire.MaxClientRecordBytes
	pressureBytes = bufferBytes * 7 / 8
	// A wait tests for an outage after outageDelay, and then in each outageCheckInterval.
	outageDelay         = time.Second
	outageCheckInterval = 100 * time.Millisecond
	// closeTimeout limits the returns in Close. The nodes revoke what remains.
	closeTimeout = 2 * time.Second
)

// Config configures a Manager.
type Config struct {
	KV    *kvclient.Client
	Store *content.Store
	// HasProjects, if not nil, reports whether a quota may depend on the bytes that checkpoints commit.
	HasProjects func() bool
	Logger      *slog.Logger
}

// Manager holds the delegations of one client. It is safe for concurrent use.
type Manager struct {
	kv        *kvclient.Client
	logClient *logclient.Client
	store     *content.Store
	logger    *slog.Logger
	// hasProjects may be nil.
	hasProjects func() bool

	recordPool recordPool
	budget     *semaphore.Weighted
	// bufferedBytes is the part of budget that holders have.
	bufferedBytes, holderCount atomic.Int64
	// holders maps the sequence of each *holder that has not ended to it. With
	// pointers as keys, the order of Range would depend on addresses, and no seed would replay.
	holders      sync.Map
	lastSequence atomic.Uint64

	counters   counters
	longWrites longWriteTracker
	// checkpointTime is when a holder last committed records.
	checkpointTime atomic.Pointer[time.Time]
	// hasShortStreams reports that the last log did not pay for its requests. New streams then open none in advance.
	hasShortStreams atomic.Bool

	// lifetime ends at Close.
	lifetime context.Context
	tasks    *concurrent.Group
}

// NewManager returns a Manager. The caller must Close it before it closes config.Store.
func NewManager(config Config) *Manager {
	manager := &Manager{kv: config.KV, logClient: logclient.New(config.KV), store: config.Store, logger: config.Logger, budget: semaphore.NewWeighted(bufferBytes)}
	manager.hasProjects = config.HasProjects
	manager.tasks, manager.lifetime = concurrent.NewGroup()
	manager.checkpointTime.Store(&time.Time{})
	return manager
}

// Close returns the delegations, and stops the background work.
func (m *Manager) Close() {
	ctx, cancel := context.WithTimeout(m.lifetime, closeTimeout)
	defer cancel()
	var returns sync.WaitGroup
	for _, held := range m.holders.Range {
		returns.Go(func() { _ = held.(*holder).Return(ctx) }) // The log has every acknowledged write.
	}
	returns.Wait()
	m.tasks.Cancel()
	m.tasks.Wait()
}

// cancelInOutage returns a context that ends once a call of the client keeps failing, and getProgressTime is outageDelay in the past.
// Slowness does not end it, because the ordinary path would only add to an overload.
func (m *Manager) cancelInOutage(ctx context.Context, getProgressTime func() time.Time) (context.Context, context.CancelFunc) {
	return clock.WithSlidingTimeout(ctx, outageDelay, func() time.Time {
		if m.kv.HasBlockedCall() {
			return getProgressTime().Add(outageDelay)
		}
		return time.Now().Add(outageCheckInterval)
	})
}
