package maintenance

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	epochDuration = time.Second
	// sessionTimeoutEpochs is the lag after which a session expires. An epoch ends
	// only after every session group has been read, so an outage does not count.
	sessionTimeoutEpochs = 11
	// endedSessionConcurrency bounds the ended sessions that one node removes at once.
	endedSessionConcurrency = 16
)

// SessionMonitor advances the epoch, expires silent sessions and removes ended ones.
type SessionMonitor struct {
	kv       *kvclient.Client
	sessions *fs.SessionTable
	logger   *slog.Logger
	metrics  *Metrics
}

// NewSessionMonitor returns a SessionMonitor.
func NewSessionMonitor(client *kvclient.Client, metrics *Metrics, logger *slog.Logger) *SessionMonitor {
	return &SessionMonitor{kv: client, sessions: fs.NewSessionTable(client), metrics: metrics, logger: logger}
}

// advanceEpoch costs one read of every heartbeat, whatever the number of nodes that reclaim.
func (m *SessionMonitor) advanceEpoch(ctx context.Context, _ []*wire.Row) error {
	epoch, err := m.sessions.ReadEpoch(ctx)
	if err != nil {
		return err
	}
	// A session that the scan misses has started during currentEpoch, and so has passed it.
	currentEpoch := epoch.GetField(schema.EpochFieldCurrent)
	safeEpoch, sessionCount := currentEpoch, 0
	var mutex sync.Mutex
	var workers errgroup.Group
	for index := range schema.SessionGroupCount {
		workers.Go(func() error {
			return m.kv.VisitPrefix(ctx, schema.FirstSessionGroup+index, schema.HeartbeatPrefix(), func(rows []*wire.Row) error {
				passedEpoch, err := m.ExpireSessions(ctx, rows, currentEpoch)
				mutex.Lock()
				defer mutex.Unlock()
				safeEpoch, sessionCount = min(safeEpoch, passedEpoch), sessionCount+len(rows)
				return err
			})
		})
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	m.metrics.sessionCount.Store(int64(sessionCount))
	advance := kvclient.Update(schema.EpochGroup, schema.EpochKey(),
		kvclient.AddToField(schema.EpochFieldCurrent, 1), kvclient.RaiseField(schema.EpochFieldSafe, safeEpoch))
	_, err = m.kv.CommitIdempotent(ctx, advance.WithConditions(kvclient.IsUnchanged(epoch)))
	return kvclient.IgnoreConditionError(err)
}

// ExpireSessions ends the silent sessions among heartbeats, and returns the lowest epoch that the others have passed.
func (m *SessionMonitor) ExpireSessions(ctx context.Context, heartbeats []*wire.Row, currentEpoch int64) (int64, error) {
	passedEpoch := currentEpoch
	for _, row := range heartbeats {
		if currentEpoch-row.Value.GetField(schema.HeartbeatFieldObservedEpoch) >= sessionTimeoutEpochs {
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

func (m *SessionMonitor) removeEndedSessions(ctx context.Context, rows []*wire.Row) error {
	var workers errgroup.Group
	workers.SetLimit(endedSessionConcurrency)
	for _, row := range rows {
		workers.Go(func() error { return m.sessions.RemoveEndedSession(ctx, schema.ParseTrailingID(row.Key)) })
	}
	return workers.Wait()
}
