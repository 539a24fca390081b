package fs

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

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

// sessionMonitor advances the epoch, expires silent sessions and removes ended ones.
type sessionMonitor struct {
	*transactor
	logger  *slog.Logger
	metrics *MaintenanceMetrics
}

// advanceEpoch costs one read of every heartbeat, whatever the number of nodes that reclaim.
func (m *sessionMonitor) advanceEpoch(ctx context.Context, rows []*wire.Row) error {
	if len(rows) == 0 {
		m.metrics.sessionCount.Store(0)
		return nil
	}
	epoch, err := readEpoch(ctx, m.kv)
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
			return scanPrefix(ctx, m.kv, schema.FirstSessionGroup+index, schema.HeartbeatPrefix(), func(rows []*wire.Row) error {
				passedEpoch, err := m.expireSessions(ctx, rows, currentEpoch)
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
	return ignoreConditionError(err)
}

// expireSessions ends the silent sessions among heartbeats, and returns the lowest epoch that the others have passed.
func (m *sessionMonitor) expireSessions(ctx context.Context, heartbeats []*wire.Row, currentEpoch int64) (int64, error) {
	passedEpoch := currentEpoch
	for _, row := range heartbeats {
		if currentEpoch-row.Value.GetField(schema.HeartbeatFieldObservedEpoch) >= sessionTimeoutEpochs {
			sessionID := schema.ParseTrailingID(row.Key)
			err := endSession(ctx, m.kv, sessionID, kvclient.IsUnchanged(row.Value))
			if err == nil {
				m.metrics.expiredSessionCount.Add(1)
				m.logger.Info("session expired", "session", sessionID)
				continue
			}
			if !isConditionError(err) {
				return 0, err
			}
		}
		passedEpoch = min(passedEpoch, row.Value.GetField(schema.HeartbeatFieldPassedEpoch))
	}
	return passedEpoch, nil
}

func (m *sessionMonitor) removeEndedSessions(ctx context.Context, rows []*wire.Row) error {
	var workers errgroup.Group
	workers.SetLimit(endedSessionConcurrency)
	for _, row := range rows {
		workers.Go(func() error { return m.removeEndedSession(ctx, schema.ParseTrailingID(row.Key)) })
	}
	return workers.Wait()
}

func (m *sessionMonitor) removeEndedSession(ctx context.Context, sessionID uint64) error {
	group := schema.GetSessionGroup(sessionID)
	err := scanPrefix(ctx, m.kv, group, schema.PinIndexPrefix(sessionID), func(rows []*wire.Row) error {
		var workers errgroup.Group
		workers.SetLimit(pinConcurrency)
		for _, row := range rows {
			workers.Go(func() error { return m.releasePin(ctx, sessionID, schema.ParseTrailingID(row.Key)) })
		}
		return workers.Wait()
	})
	if err != nil {
		return err
	}
	_, err = m.kv.CommitIdempotent(ctx, kvclient.Delete(group, schema.EndedSessionKey(sessionID)))
	return err
}
