package fs

import (
	"context"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// ExpireSessions is the step of maintenance that follows a scan of heartbeats.
func ExpireSessions(ctx context.Context, client *kvclient.Client, heartbeats []*wire.Row, currentEpoch int64) error {
	monitor := &sessionMonitor{metrics: &MaintenanceMetrics{}, transactor: newTransactor(client), logger: getLogger(nil)}
	_, err := monitor.expireSessions(ctx, heartbeats, currentEpoch)
	return err
}

// StopHeartbeats stops the heartbeats and pin rounds, but does not end the session.
func (f *FileSystem) StopHeartbeats() {
	f.stopBackground()
	f.background.Wait()
}

// ReclaimOrphan is the step of maintenance that follows the wait for the epoch.
func ReclaimOrphan(ctx context.Context, client *kvclient.Client, inode uint64, orphan *wire.Value) error {
	return ignoreConditionError((&reclaimer{transactor: newTransactor(client)}).reclaimOrphan(ctx, inode, orphan))
}
