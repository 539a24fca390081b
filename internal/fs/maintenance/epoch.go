package maintenance

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	epochDuration = time.Second
	// A session group is unavailable after groupOutageTimeout, and until it answers a probe. An epoch waits groupProbeTimeout for the answer.
	groupOutageTimeout = 2 * time.Second
	groupProbeTimeout  = 200 * time.Millisecond
	// endedSessionConcurrency bounds the ended sessions that one node removes at once.
	endedSessionConcurrency = 512
)

// SessionMonitor advances the epoch, expires unresponsive sessions and removes ended ones.
type SessionMonitor struct {
	kv       *kvclient.Client
	sessions *fs.SessionTable
	logger   *slog.Logger
	metrics  *Metrics
	// startTask runs a task that can outlast its epoch. Run sets it.
	startTask      func(func(context.Context))
	answeredProbes [schema.SessionGroupCount]atomic.Bool
}

// NewSessionMonitor returns a SessionMonitor.
func NewSessionMonitor(client *kvclient.Client, metrics *Metrics, logger *slog.Logger) *SessionMonitor {
	return &SessionMonitor{kv: client, sessions: fs.NewSessionTable(client), metrics: metrics, logger: logger}
}

// advanceEpoch costs one read of every heartbeat, whatever the number of nodes that reclaim.
func (m *SessionMonitor) advanceEpoch(ctx context.Context, _ []*wire.Row) error {
	ctx, cancel := context.WithTimeout(ctx, batchTimeout)
	defer cancel()
	var completeSessionCount *int64
	defer func() { m.metrics.sessionCount.Store(completeSessionCount) }()
	epoch, err := m.sessions.ReadEpoch(ctx)
	if err != nil {
		return err
	}
	// A session that the scan misses has started during currentEpoch, and so has passed it.
	currentEpoch := epoch.GetField(schema.EpochFieldCurrent)
	safeEpoch, sessionCount := currentEpoch, 0
	partial := partialEpoch{epoch: currentEpoch}
	var outages []*wire.FieldChange
	var mutex sync.Mutex
	var workers errgroup.Group
	for index := range uint32(schema.SessionGroupCount) {
		workers.Go(func() error {
			outageEpoch := epoch.GetField(schema.EpochFieldFirstOutage + index)
			rows, err := m.readHeartbeats(ctx, schema.FirstSessionGroup+uint64(index), outageEpoch == currentEpoch)
			if err != nil {
				mutex.Lock()
				defer mutex.Unlock()
				if outages = append(outages, kvclient.SetField(schema.EpochFieldFirstOutage+index, currentEpoch+1)); len(outages) == int(schema.SessionGroupCount) {
					return err
				}
				return nil
			}
			passedEpoch, err := m.ExpireSessions(ctx, rows, currentEpoch, outageEpoch)
			mutex.Lock()
			defer mutex.Unlock()
			safeEpoch, sessionCount = min(safeEpoch, passedEpoch), sessionCount+len(rows)
			partial.addHeartbeats(rows)
			return err
		})
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	changes := append(slices.Clip(outages), kvclient.AddToField(schema.EpochFieldCurrent, 1))
	var operations []*wire.Operation
	if m.metrics.stalledClients.Store(&partial.stalledClients); len(outages) == 0 {
		operations = partial.buildPublication(safeEpoch)
		completeSessionCount = new(int64(sessionCount))
		changes = append(changes, kvclient.RaiseField(schema.EpochFieldSafe, safeEpoch))
	}
	advance := kvclient.Update(schema.EpochGroup, schema.EpochKey(), changes...)
	_, err = m.kv.CommitIdempotent(ctx, append(operations, advance.WithConditions(kvclient.IsUnchanged(epoch)))...)
	return kvclient.IgnoreConditionError(err)
}

// readHeartbeats fails soon if group was unavailable in the last epoch and still is, so that the epochs keep their duration.
func (m *SessionMonitor) readHeartbeats(ctx context.Context, group uint64, wasUnavailable bool) (heartbeats []*wire.Row, err error) {
	hasAnswered := &m.answeredProbes[group-schema.FirstSessionGroup]
	if !hasAnswered.Swap(false) && wasUnavailable && !m.probeGroup(group, hasAnswered) {
		return nil, fmt.Errorf("%w: session group %#x has answered no probe", kvclient.ErrUnavailable, group)
	}
	ctx, cancel := context.WithTimeout(ctx, groupOutageTimeout)
	defer cancel()
	err = m.kv.VisitPrefix(ctx, group, schema.HeartbeatPrefix(), func(rows []*wire.Row) error {
		heartbeats = append(heartbeats, rows...)
		return nil
	})
	return heartbeats, err
}

// probeGroup reports whether group answers within groupProbeTimeout. A later answer sets hasAnswered for the next epoch.
func (m *SessionMonitor) probeGroup(group uint64, hasAnswered *atomic.Bool) bool {
	finished := make(chan struct{})
	m.startTask(func(ctx context.Context) {
		defer close(finished)
		ctx, cancel := context.WithTimeout(ctx, groupOutageTimeout)
		defer cancel()
		if _, err := m.kv.Get(ctx, group, schema.HeartbeatPrefix()); err == nil {
			hasAnswered.Store(true)
		}
	})
	select {
	case <-finished:
	case <-time.After(groupProbeTimeout):
	}
	return hasAnswered.Swap(false)
}

// ExpireSessions ends the unresponsive sessions among heartbeats, and returns the lowest epoch that the others have passed.
// Their group was unavailable until outageEpoch.
func (m *SessionMonitor) ExpireSessions(ctx context.Context, heartbeats []*wire.Row, currentEpoch, outageEpoch int64) (int64, error) {
	if err := m.applyKeepalives(ctx, heartbeats); err != nil {
		return 0, err
	}
	passedEpoch := currentEpoch
	for _, row := range heartbeats {
		if !hasNewKeepalive(row) && currentEpoch-max(outageEpoch, row.Value.GetField(schema.HeartbeatFieldObservedEpoch)) >= schema.SessionTimeoutEpochs {
			sessionID := schema.ParseTrailingID(row.Key)
			err := m.sessions.EndSession(ctx, sessionID, kvclient.IsUnchanged(row.Value))
			if err == nil {
				m.metrics.expiredSessionCount.Add(1)
				m.logger.Info("session expired", "session", sessionID)
				continue
			}
			if kvclient.IgnoreConditionError(err) != nil {
				return 0, err
			}
		}
		passedEpoch = min(passedEpoch, row.Value.GetField(schema.HeartbeatFieldPassedEpoch))
	}
	return passedEpoch, nil
}

func hasNewKeepalive(heartbeat *wire.Row) bool {
	return heartbeat.Value.GetField(schema.HeartbeatFieldKeepalive) > heartbeat.Value.GetField(schema.HeartbeatFieldAppliedKeepalive)
}

// applyKeepalives restarts the timeouts of the sessions that have sent a keepalive. It reads the epoch again,
// because a client relies on a timeout that begins no earlier than its keepalive.
func (m *SessionMonitor) applyKeepalives(ctx context.Context, heartbeats []*wire.Row) error {
	if !slices.ContainsFunc(heartbeats, hasNewKeepalive) {
		return nil
	}
	epoch, err := m.sessions.ReadEpoch(ctx)
	if err != nil {
		return err
	}
	var updates []*wire.Operation
	for _, row := range heartbeats {
		if hasNewKeepalive(row) {
			updates = append(updates, kvclient.Update(schema.GetSessionGroup(schema.ParseTrailingID(row.Key)), row.Key,
				kvclient.RaiseField(schema.HeartbeatFieldObservedEpoch, epoch.GetField(schema.EpochFieldCurrent)),
				kvclient.RaiseField(schema.HeartbeatFieldAppliedKeepalive, row.Value.GetField(schema.HeartbeatFieldKeepalive)),
			).WithGuards(kvclient.Exists()))
		}
	}
	return m.kv.CommitByGroup(ctx, updates)
}

// newRemovalHandler makes each ended session a task, so that one whose inodes are unavailable delays no other.
func (m *SessionMonitor) newRemovalHandler() *handler {
	return &handler{
		name: "remove an ended session", maxRunningCount: endedSessionConcurrency,
		matchRow: func(row *wire.Row) (subject, bool) {
			return subject{inode: schema.ParseTrailingID(row.Key)}, isEndedSessionRow(row)
		},
		handleRows: func(ctx context.Context, sessionID uint64, rows []*wire.Row) error {
			if err := fs.WaitForSubscriptions(ctx, rows[0].Value); err != nil {
				return err
			}
			return m.sessions.RemoveEndedSession(ctx, sessionID)
		},
	}
}
