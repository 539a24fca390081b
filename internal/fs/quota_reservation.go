package fs

// A write adds bytes no faster than it sends them, so a delay of the usage bounds its overshoot. A commit or a rename adds
// any number at once. It therefore first takes them from the allowance of its project (schema.AllowanceKey), where they
// count until the coordinator's usage includes them. A reservation is never returned: it expires (quota/allowance.go).

import (
	"context"
	"fmt"
	"syscall"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// minReservedBytes is the growth from which a call reserves its bytes. A smaller one takes about as long as their write.
	minReservedBytes = 1 << 20
	// reservationPollInterval and maxReservationWait apply while the bytes fit only without the reservations of other calls.
	reservationPollInterval = 200 * time.Millisecond
	maxReservationWait      = 10 * time.Second
)

// reserveBytes returns EDQUOT unless byteCount fits into the limit of project. The caller must commit at once.
func (t *transactor) reserveBytes(ctx context.Context, project uint64, byteCount int64) error {
	reserve := kvclient.Update(schema.UsageGroup, schema.AllowanceKey(project), kvclient.AddToField(schema.AllowanceFieldAvailable, -byteCount)).
		WithConditions(kvclient.FieldAtLeast(schema.AllowanceFieldAvailable, byteCount))
	for waitTime, mayRepeat := time.Duration(0), true; ; waitTime += reservationPollInterval {
		startTime := clock.Now()
		quota, err := t.readQuota(ctx, project)
		if err != nil || quota.GetMaxByteCount() == 0 {
			return err
		}
		if availableBytes := max(quota.MaxByteCount-quota.ByteCount, 0); byteCount > availableBytes {
			return fmt.Errorf("the call adds %d bytes to project %#x, whose quota leaves %d: %w", byteCount, project, availableBytes, syscall.EDQUOT)
		}
		_, err = t.kv.Commit(ctx, &wire.Transaction{AnchorGroup: schema.UsageGroup, Operations: []*wire.Operation{reserve}})
		switch {
		case err == nil && mayRepeat && hasExpired(startTime):
			mayRepeat = false // The process may have been paused. On a slow link, every attempt takes that long.
		case !isConditionError(err):
			return err
		case waitTime >= maxReservationWait:
			return fmt.Errorf("the call adds %d bytes to project %#x, whose space other calls have kept reserved for %v: %w", byteCount, project, waitTime, syscall.EDQUOT)
		}
		if !clock.Sleep(ctx, reservationPollInterval) {
			return ctx.Err()
		}
	}
}

func hasExpired(reservationTime clock.Instant) bool {
	return clock.Now().Sub(reservationTime) >= schema.ReservationLifetime
}

// admitInode is admitGrowth for an existing inode that enters project. The later attempts of a call use its reservation.
func (a *attempt) admitInode(inode, project uint64) error {
	key := admittedInode{inode, project}
	if admissionTime, isAdmitted := a.admissionTimes[key]; project == 0 || isAdmitted && !hasExpired(admissionTime) {
		return nil
	}
	stat, err := a.kv.Get(a.ctx, inode, schema.StatKey())
	if err == nil {
		err = a.admitGrowth(a.ctx, project, growth{addsInode: true, addsBytes: true, storedBytes: stat.GetField(wire.ExtentFieldCoveredBytes)})
	}
	if err == nil {
		a.admissionTimes[key] = clock.Now()
	}
	return err
}

type admittedInode struct{ inode, project uint64 }
