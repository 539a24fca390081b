package payload

import (
	"context"
	"errors"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// StageRetired is Stage for a part that only a retired store has. It may use half of the reserve, which is
// more than a backfill can take. That store frees the part afterwards, so a full disk cannot stop its transfer.
// Like Backfill, it repairs a corrupt payload.
func (s *Store) StageRetired(ctx context.Context, reference *wire.PayloadReference, data *buffer.Buffer) error {
	return s.stagePayload(ctx, reference, data, admitReplicated, nil)
}

// CollectAndClose is Close, but first returns the space of every payload without a holder to the filesystem.
func (s *Store) CollectAndClose(ctx context.Context) error {
	s.cancelWorkers()
	s.workers.Wait()
	return errors.Join((&collector{store: s}).collectPayloads(ctx), s.allocator.releaseSegments(ctx, time.Now().Add(releaseDelay)), s.Close())
}
