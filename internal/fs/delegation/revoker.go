package delegation

import (
	"context"
	"errors"
	"fmt"

	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/logclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// Revoker ends delegations without their holders, for the inodes that a node leads. It is safe for concurrent use.
type Revoker struct {
	logClient *logclient.Client
	store     *content.Store
}

// NewRevoker returns a Revoker. The caller must Close it before it closes client.
func NewRevoker(client *kvclient.Client) *Revoker {
	return &Revoker{logClient: logclient.New(client), store: content.New(content.Config{KV: client, CacheBytes: content.NoCache})}
}

// Close stops the revocations in progress.
func (r *Revoker) Close() { r.store.Close() }

// Revoke fences the log of delegation, and commits the records that it holds. If it returns nil, the
// delegation has ended or has a later checkpoint. The holder or the log's own nodes then close the log.
func (r *Revoker) Revoke(ctx context.Context, delegation *wire.Delegation) error {
	records, err := r.logClient.FenceLog(ctx, delegation.Log, delegation.CheckpointSequence)
	// A log is truncated only after a later checkpoint, so the commit below then has a false condition,
	// unless a recovery has lost that checkpoint. It then ends the delegation, whose records no longer continue the file.
	if err != nil && !errors.Is(err, logclient.ErrLogTruncated) {
		return fmt.Errorf("fence the log of inode %#x: %w", delegation.GetGroup(), err)
	}
	committer := &committer{store: r.store, delegation: delegation, sequence: delegation.CheckpointSequence}
	return kvclient.IgnoreConditionError(committer.commitRecords(ctx, records, true))
}
