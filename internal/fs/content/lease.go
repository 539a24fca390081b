package content

import (
	"context"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// RetentionTime is how long maintenance keeps bytes that no extent references.
	RetentionTime = 5 * time.Second
	// leaseDelay is the age at which a View writes its lease. The write has the
	// rest of RetentionTime to commit.
	leaseDelay           = time.Second
	leaseRenewalInterval = 5 * time.Second
	// A lease expires after LeasePeriodCount consecutive periods without a renewal.
	LeasePeriod      = 10 * time.Second
	LeasePeriodCount = 3
	LeaseTimeout     = LeasePeriodCount * LeasePeriod
)

// viewLease keeps the bytes of one snapshot past RetentionTime. It costs one
// timer if it is released within leaseDelay.
type viewLease struct {
	timer       *time.Timer
	released    chan struct{}
	releaseOnce sync.Once
}

// scheduleLease protects the snapshot at timestamp, which was requested at startTime.
func (s *Store) scheduleLease(inode uint64, timestamp int64, startTime time.Time) *viewLease {
	lease := &viewLease{released: make(chan struct{})}
	lease.timer = time.AfterFunc(max(leaseDelay-time.Since(startTime), time.Millisecond), func() {
		s.tasks.StartTask(func() { s.renewLease(s.lifetime, inode, timestamp, lease.released) })
	})
	return lease
}

// release accepts nil, and does not block.
func (l *viewLease) release() {
	if l != nil && !l.timer.Stop() {
		l.releaseOnce.Do(func() { close(l.released) })
	}
}

// renewLease ignores errors: a missing lease can only make the view's read
// fail, and a leftover one expires.
func (s *Store) renewLease(ctx context.Context, inode uint64, timestamp int64, released <-chan struct{}) {
	key := schema.ViewLeaseKey(s.kv.NewID())
	// A renewal that has timed out is repeated at once.
	ticker := time.NewTicker(leaseRenewalInterval)
	defer ticker.Stop()
	for {
		_, _ = s.kv.CommitIdempotent(ctx, kvclient.Put(inode, key, &wire.Value{Fields: []int64{schema.ViewLeaseFieldTimestamp: timestamp}}).WithMark())
		select {
		case <-ctx.Done():
			return
		case <-released:
			_, _ = s.kv.CommitIdempotent(ctx, kvclient.Delete(inode, key))
			return
		case <-ticker.C:
		}
	}
}
