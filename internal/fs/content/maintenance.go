package content

import (
	"bytes"
	"context"
	"maps"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// scanInterval is the pause between scans of the work index. A slow scan
	// lengthens it to scanPauseFactor times its own duration.
	scanInterval    = 100 * time.Millisecond
	scanPauseFactor = 4
	// taskRetryDelay keeps a failed task from running again at the next scan.
	taskRetryDelay = time.Second

	// The limits below apply to each handler, so that none starves another.
	maxRunningTasks = 32
	// maxQueuedCost bounds the tasks that have not finished. A task costs taskCost, and 1 for each row.
	maxQueuedCost = 64 << 10
	taskCost      = 16
	maxTaskRows   = 4096

	// maxTrackedAges bounds the rows that wait to become due. Further rows wait for their turn.
	maxTrackedAges = 256 << 10
	// compactionStateTimeout is how long the source and the cursor of an idle file are remembered.
	compactionStateTimeout = time.Minute
)

// ScanMarksFunc visits the marked rows of the ranges that a node leads, until visit returns false.
type ScanMarksFunc func(ctx context.Context, visit func(*wire.Row) bool) error

// handler processes one kind of marked row.
type handler struct {
	name string
	// delay is how long a row must stay unchanged before it is handled, and between attempts.
	delay time.Duration
	// handleRows receives rows of one task. It may run twice, concurrently or late.
	handleRows func(ctx context.Context, inode uint64, rows []*wire.Row) error
	// slots holds one element for each running task.
	slots chan struct{}
	// queuedCost is guarded by maintainer.mutex.
	queuedCost int
}

// taskKey identifies the rows that are handled together. One maintainer runs
// one task with a given key at a time.
type taskKey struct {
	handler *handler
	inode   uint64
	// encodedRequestID is empty except for intents.
	encodedRequestID string
}

// ageKey identifies one version of a row, all intents of a request, or all commit records of an inode.
type ageKey struct {
	task      taskKey
	key       string
	timestamp int64
}

// maintainer turns the marked rows of one node into tasks.
type maintainer struct {
	store                                              *Store
	commits, intents, releases, garbage, leases, folds *handler
	// waitingSince holds the local time at which each delayed row was first seen,
	// or last handled. Only the scanning goroutine uses it.
	waitingSince map[ageKey]time.Time
	tasks        sync.WaitGroup

	mutex            sync.Mutex
	queuedTasks      map[taskKey]bool
	compactionStates map[uint64]*compactionState
}

// RunMaintenance handles the marked rows of this package until ctx ends, and ignores all others.
func (s *Store) RunMaintenance(ctx context.Context, scanMarks ScanMarksFunc) {
	m := newMaintainer(s)
	defer m.tasks.Wait()
	for {
		startTime := time.Now()
		m.startDueTasks(ctx, scanMarks)
		if !clock.Sleep(ctx, max(scanInterval, scanPauseFactor*time.Since(startTime))) {
			return
		}
	}
}

func newMaintainer(s *Store) *maintainer {
	m := &maintainer{store: s, queuedTasks: map[taskKey]bool{}, compactionStates: map[uint64]*compactionState{}}
	m.commits = newHandler("resolve commits", resolveDelay, s.resolveCommits)
	m.intents = newHandler("settle intents", intentDelay, s.settleIntents)
	m.releases = newHandler("classify released extents", 0, s.classifyReleases)
	m.garbage = newHandler("collect garbage", retentionTime, s.collectGarbage)
	m.leases = newHandler("expire view leases", leaseTimeout, s.deleteUnchangedRows)
	m.folds = newHandler("fold inline extents", 0, func(ctx context.Context, inode uint64, _ []*wire.Row) error {
		return s.compactInlineExtents(ctx, inode, m.getCompactionState(inode))
	})
	return m
}

func newHandler(name string, delay time.Duration, handleRows func(context.Context, uint64, []*wire.Row) error) *handler {
	return &handler{name: name, delay: delay, handleRows: handleRows, slots: make(chan struct{}, maxRunningTasks)}
}

// classifyRow returns a key without a handler for a row of another package.
func (m *maintainer) classifyRow(row *wire.Row) taskKey {
	key := taskKey{inode: row.Group}
	switch {
	case schema.IsDataGroup(row.Group):
		if inode, _, isValid := schema.ParseIntentKey(row.Key); isValid {
			return taskKey{handler: m.intents, inode: inode, encodedRequestID: string(row.Value.GetData())}
		}
	case !schema.IsInode(row.Group):
	case bytes.Equal(row.Key, schema.StatKey()):
		key.handler = m.folds
	case bytes.HasPrefix(row.Key, wire.ReleasedExtentPrefix(schema.StatKey())):
		key.handler = m.releases
	case bytes.HasPrefix(row.Key, schema.CommitRecordPrefix()):
		key.handler = m.commits
	case bytes.HasPrefix(row.Key, schema.GarbageRecordPrefix()):
		key.handler = m.garbage
	case bytes.HasPrefix(row.Key, schema.ViewLeasePrefix()):
		key.handler = m.leases
	}
	return key
}

// startDueTasks scans the work index once.
func (m *maintainer) startDueTasks(ctx context.Context, scanMarks ScanMarksFunc) {
	batches := map[taskKey][]*wire.Row{}
	waitingSince := map[ageKey]time.Time{}
	err := scanMarks(ctx, func(row *wire.Row) bool {
		key := m.classifyRow(row)
		if key.handler == nil {
			return true
		}
		if key.handler.delay == 0 {
			m.admitRow(batches, key, row)
			return true
		}
		age := ageKey{task: key}
		if key.handler != m.intents && key.handler != m.commits {
			age.key, age.timestamp = string(row.Key), row.Value.GetTimestamp()
		}
		// The time is read after the row, so that the row is at least as old as it appears.
		now := time.Now()
		since, isTracked := m.waitingSince[age]
		if !isTracked || now.Sub(since) >= key.handler.delay && m.admitRow(batches, key, row) {
			since = now
		}
		if (isTracked || len(waitingSince) < maxTrackedAges) && since.After(waitingSince[age]) {
			waitingSince[age] = since
		}
		return true
	})
	if err == nil {
		m.waitingSince = waitingSince
	} else if ctx.Err() == nil {
		m.store.logger.Warn("scan of the work index failed", "error", err)
	}

	m.mutex.Lock()
	defer m.mutex.Unlock()
	for key, rows := range batches {
		m.queuedTasks[key] = true
		m.tasks.Go(func() { m.runTask(ctx, key, rows) })
	}
	maps.DeleteFunc(m.compactionStates, func(_ uint64, state *compactionState) bool {
		return time.Since(state.lastUsed) > compactionStateTimeout
	})
}

// admitRow adds row to its batch, and reports false if a limit defers it to a later scan.
func (m *maintainer) admitRow(batches map[taskKey][]*wire.Row, key taskKey, row *wire.Row) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.queuedTasks[key] || len(batches[key]) == maxTaskRows || key.handler.queuedCost >= maxQueuedCost {
		return false
	}
	if len(batches[key]) == 0 {
		key.handler.queuedCost += taskCost
	}
	key.handler.queuedCost++
	batches[key] = append(batches[key], row)
	return true
}

func (m *maintainer) runTask(ctx context.Context, key taskKey, rows []*wire.Row) {
	// The rows were read locally, and what the handler writes must be newer than they are.
	for _, row := range rows {
		m.store.kv.ObserveTimestamp(row.Value.GetTimestamp())
	}
	key.handler.slots <- struct{}{}
	err := key.handler.handleRows(ctx, key.inode, rows)
	<-key.handler.slots
	if err != nil && ctx.Err() == nil {
		m.store.logger.Warn("content maintenance failed and will be retried", "task", key.handler.name, "inode", key.inode, "error", err)
		clock.Sleep(ctx, taskRetryDelay)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.queuedTasks, key)
	key.handler.queuedCost -= taskCost + len(rows)
}

func (m *maintainer) getCompactionState(inode uint64) *compactionState {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.compactionStates[inode] == nil {
		m.compactionStates[inode] = &compactionState{}
	}
	m.compactionStates[inode].lastUsed = time.Now()
	return m.compactionStates[inode]
}
