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
	maxReservationWait      = 8 * time.Second
)

// buildReservation returns the reservation of a call that has waited for waitTime. Once the reservations from before the call
// have expired, it may overdraw the allowance, which then stops later calls. Smaller ones could otherwise starve it.
func buildReservation(project uint64, byteCount int64, waitTime time.Duration) *wire.Operation {
	reserve := kvclient.Update(schema.UsageGroup, schema.AllowanceKey(project), kvclient.AddToField(schema.AllowanceFieldAvailable, -byteCount))
	switch {
	case waitTime < schema.ReservationLifetime:
		return reserve.WithConditions(kvclient.FieldAtLeast(schema.AllowanceFieldAvailable, byteCount))
	case waitTime < maxReservationWait:
		return reserve.WithConditions(kvclient.FieldAtLeast(schema.AllowanceFieldAvailable, 0))
	default:
		return reserve
	}
}

// reserveBytes returns EDQUOT unless byteCount fits between the usage and the limit of project. The reservations of other calls
// only delay it, until their bytes are in that usage. The caller must commit at once.
func (t *transactor) reserveBytes(ctx context.Context, project uint64, byteCount int64) error {
	for waitTime, mayRepeat := time.Duration(0), true; ; waitTime += reservationPollInterval {
		startTime := clock.Now()
		quota, err := t.readQuota(ctx, project)
		if err != nil || quota.GetMaxByteCount() == 0 {
			return err
		}
		if availableBytes := max(quota.MaxByteCount-quota.ByteCount, 0); byteCount > availableBytes {
			return fmt.Errorf("the call adds %d bytes to project %#x, whose quota leaves %d: %w", byteCount, project, availableBytes, syscall.EDQUOT)
		}
		_, err = t.kv.Commit(ctx, &wire.Transaction{AnchorGroup: schema.UsageGroup, Operations: []*wire.Operation{buildReservation(project, byteCount, waitTime)}})
		if err == nil && mayRepeat && hasExpired(startTime) {
			mayRepeat = false // The process may have been paused. On a slow link, every attempt takes that long.
		} else if !isConditionError(err) {
			return err
		}
		if !clock.Sleep(ctx, reservationPollInterval) {
			return ctx.Err()
		}
	}
}

func hasExpired(reservationTime clock.Instant) bool {
	return clock.Now().Sub(reservationTime) >= schema.ReservationLifetime
}

// admitInode is admitGrowth for an existing inode that gets the name of destination in another project.
// The later attempts of a call use its reservation.
func (a *attempt) admitInode(inode uint64, destination locatedEntry) error {
	project := destination.directory.project
	key := admittedInode{inode, project}
	if admissionTime, isAdmitted := a.admissionTimes[key]; project == 0 || isAdmitted && !hasExpired(admissionTime) {
		return nil
	}
	reads := []*wire.Read{kvclient.ReadKey(inode, schema.StatKey())}
	if destination.exists() {
		reads = append(reads, kvclient.ReadKey(destination.Inode, schema.StatKey()))
	}
	results, err := a.kv.Read(a.ctx, reads...)
	if err != nil {
		return err
	}
	byteCount := results[0].Value.GetField(wire.ExtentFieldCoveredBytes)
	if destination.exists() && results[1].Value.GetField(schema.StatFieldLinkCount) == 1 {
		byteCount -= results[1].Value.GetField(wire.ExtentFieldCoveredBytes)
	}
	err = a.admitGrowth(a.ctx, project, growth{addsInode: true, addsBytes: true, storedBytes: byteCount})
	if err == nil {
		a.admissionTimes[key] = clock.Now()
	}
	return err
}

type admittedInode struct{ inode, project uint64 }
