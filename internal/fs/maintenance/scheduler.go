package maintenance

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// A slow scan lengthens the pause after it to scanPauseFactor times its own duration.
	scanPauseFactor = 4
	// A scan that starts over maxScanLateness late follows a pause of the node.
	maxScanLateness = 2 * time.Second
	// taskRetryInterval is the least time between the starts of a failed task and of its repetition.
	taskRetryInterval = time.Second

	// The limits below apply to each handler, so that none starves another.
	maxRunningTasks = 32
	// maxQueuedCost bounds the tasks that have not finished. A task costs taskCost, and 1 for each row.
	maxQueuedCost      = 64 << 10
	taskCost           = 16
	defaultMaxTaskRows = 4096
	// maxTrackedAges bounds the rows that wait to become due. Further rows wait for a later scan.
	maxTrackedAges = 256 << 10
)

// ScanMarksFunc visits the marked rows of the ranges that a node leads, in key order, until visit returns false.
type ScanMarksFunc func(ctx context.Context, visit func(*wire.Row) bool) error

// handler processes one kind of marked row.
type handler struct {
	name string
	// matchRow reports whether row is of this kind. Rows with equal subjects form a task.
	matchRow func(row *wire.Row) (subject, bool)
	// delay is how long a row must stay unchanged before it is handled, and between attempts.
	delay time.Duration
	// sharesDelay makes all rows of a task due with its oldest.
	sharesDelay bool
	// maxTaskRows of 0 selects defaultMaxTaskRows.
	maxTaskRows int
	// maxRunningCount of 0 selects maxRunningTasks.
	maxRunningCount int
	// handleRows receives the rows of one task. It may run twice, concurrently or late. Work that it leaves stays marked.
	handleRows func(ctx context.Context, inode uint64, rows []*wire.Row) error

	// slots holds one element for each running task.
	slots chan struct{}
	// queuedCost is guarded by scheduler.mutex.
	queuedCost int
}

// subject is what the rows of a task have in common. It is zero for a handler with a single task.
type subject struct {
	// inode is the session ID for an ended session.
	inode uint64
	// encodedRequestID is empty except for intents.
	encodedRequestID string
}

// taskKey identifies a task. A scheduler runs one task with a given key at a time.
type taskKey struct {
	handler *handler
	subject
}

// ageKey identifies one version of a row, or all rows of a task with handler.sharesDelay.
type ageKey struct {
	task      taskKey
	key       string
	timestamp int64
}

// scheduler scans the work index periodically, and turns the marked rows into tasks.
type scheduler struct {
	config   Config
	handlers []*handler
	// interval is the pause between scans.
	interval time.Duration
	// lastGroup ends each scan.
	lastGroup uint64
	// maxScanRows, if not 0, ends a scan after that many rows of the handlers.
	maxScanRows int

	// waitingSince holds the local time at which each delayed row was first seen,
	// or last handled. Only the scanning goroutine uses it.
	waitingSince map[ageKey]time.Time
	tasks        sync.WaitGroup

	mutex       sync.Mutex
	queuedTasks map[taskKey]bool
}

// run returns when ctx and every task have ended.
func (s *scheduler) run(ctx context.Context) {
	defer s.tasks.Wait()
	s.queuedTasks = map[taskKey]bool{}
	for _, handler := range s.handlers {
		handler.slots = make(chan struct{}, cmp.Or(handler.maxRunningCount, maxRunningTasks))
	}
	for dueTime := time.Now().Add(s.interval); clock.Sleep(ctx, time.Until(dueTime)); {
		startTime := time.Now()
		s.startDueTasks(ctx, startTime.Sub(dueTime))
		dueTime = time.Now().Add(max(s.interval, scanPauseFactor*time.Since(startTime)))
	}
}

// classifyRow returns a key without a handler for a row of no handler.
func (s *scheduler) classifyRow(row *wire.Row) taskKey {
	for _, handler := range s.handlers {
		if subject, isMatch := handler.matchRow(row); isMatch {
			return taskKey{handler, subject}
		}
	}
	return taskKey{}
}

// startDueTasks scans the work index once. lateness is the time since that scan was due.
func (s *scheduler) startDueTasks(ctx context.Context, lateness time.Duration) {
	// The delays give clients time to reach this node, so they restart after its pause, as they do at a new leader.
	if lateness > maxScanLateness {
		clear(s.waitingSince)
	}
	batches := map[taskKey][]*wire.Row{}
	waitingSince := map[ageKey]time.Time{}
	rowCount := 0
	err := s.config.ScanMarks(ctx, func(row *wire.Row) bool {
		if key := s.classifyRow(row); key.handler != nil {
			s.admitRowIfDue(batches, waitingSince, key, row)
			rowCount++
		}
		return row.Group <= s.lastGroup && (s.maxScanRows == 0 || rowCount < s.maxScanRows)
	})
	if err == nil {
		s.waitingSince = waitingSince
	} else if ctx.Err() == nil {
		s.config.Logger.Warn("scan of the work index failed", "error", err)
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	for key, rows := range batches {
		s.queuedTasks[key] = true
		s.tasks.Go(func() { s.runTask(ctx, key, rows) })
	}
}

// admitRowIfDue also records the age of a delayed row in waitingSince, for the next scan.
func (s *scheduler) admitRowIfDue(batches map[taskKey][]*wire.Row, waitingSince map[ageKey]time.Time, key taskKey, row *wire.Row) {
	if key.handler.delay == 0 {
		s.admitRow(batches, key, row)
		return
	}
	age := ageKey{task: key}
	if !key.handler.sharesDelay {
		age.key, age.timestamp = string(row.Key), row.Value.GetTimestamp()
	}
	// The time is read after the row, so that the row is at least as old as it appears.
	now := time.Now()
	since, isTracked := s.waitingSince[age]
	if !isTracked || now.Sub(since) >= key.handler.delay && s.admitRow(batches, key, row) {
		since = now
	}
	if (isTracked || len(waitingSince) < maxTrackedAges) && since.After(waitingSince[age]) {
		waitingSince[age] = since
	}
}

// admitRow adds row to its batch, and reports false if a limit defers it to a later scan.
func (s *scheduler) admitRow(batches map[taskKey][]*wire.Row, key taskKey, row *wire.Row) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(batches[key]) == 0 {
		if s.queuedTasks[key] || key.handler.queuedCost >= maxQueuedCost {
			return false
		}
		key.handler.queuedCost += taskCost
	} else if len(batches[key]) == cmp.Or(key.handler.maxTaskRows, defaultMaxTaskRows) {
		return false
	}
	key.handler.queuedCost++
	batches[key] = append(batches[key], row)
	return true
}

func (s *scheduler) runTask(ctx context.Context, key taskKey, rows []*wire.Row) {
	// The rows were read locally, and what the handler writes must be newer than they are.
	for _, row := range rows {
		s.config.KV.ObserveTimestamp(row.Value.GetTimestamp())
	}
	key.handler.slots <- struct{}{}
	startTime := time.Now()
	err := key.handler.handleRows(ctx, key.inode, rows)
	<-key.handler.slots
	if err != nil && ctx.Err() == nil {
		s.config.Logger.Warn("maintenance failed and will be retried", "task", key.handler.name, "inode", key.inode, "error", err)
		clock.Sleep(ctx, taskRetryInterval-time.Since(startTime))
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.queuedTasks, key)
	key.handler.queuedCost -= taskCost + len(rows)
}
