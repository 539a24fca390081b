package quota

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// reservationSample has the sum of all reservations of each project, at readTime or earlier.
type reservationSample struct {
	readTime      time.Time
	reservedBytes map[uint64]int64
}

// readUsageKeys returns the values of the keys of schema.UsageGroup that have prefix, by the ID that follows it.
func (t *term) readUsageKeys(ctx context.Context, prefix []byte) (map[uint64]*wire.Value, error) {
	values := map[uint64]*wire.Value{}
	return values, t.KV.VisitPrefix(ctx, schema.UsageGroup, prefix, func(rows []*wire.Row) error {
		for _, row := range rows {
			values[schema.ParseTrailingID(row.Key)] = row.Value
		}
		return nil
	})
}

// recordReservations returns the newest sample whose reservations have expired. It has no projects early in a term.
func (t *term) recordReservations(allowances map[uint64]*wire.Value) reservationSample {
	sample := reservationSample{time.Now(), map[uint64]int64{}}
	for project, allowance := range allowances {
		sample.reservedBytes[project] = sumReservations(allowance)
	}
	t.reservationSamples = append(t.reservationSamples, sample)
	var expired reservationSample
	for time.Since(t.reservationSamples[0].readTime) >= schema.ReservationLifetime {
		expired, t.reservationSamples = t.reservationSamples[0], t.reservationSamples[1:]
	}
	return expired
}

func sumReservations(allowance *wire.Value) int64 {
	return allowance.GetField(schema.AllowanceFieldCeiling) - allowance.GetField(schema.AllowanceFieldAvailable)
}

// buildAllowanceChanges returns the operations after which each project's allowance is its limit,
// less its usage and its unexpired reservations. They commute with the reservations of clients.
func buildAllowanceChanges(allowances map[uint64]*wire.Value, quotas []fs.StoredQuota, expired reservationSample) (operations []*wire.Operation) {
	hasLimit := map[uint64]bool{}
	for _, quota := range quotas {
		if hasLimit[quota.Project] = quota.MaxByteCount > 0; !hasLimit[quota.Project] {
			continue
		}
		allowance := allowances[quota.Project]
		oldCeiling, oldExpiredBytes := allowance.GetField(schema.AllowanceFieldCeiling), allowance.GetField(schema.AllowanceFieldExpired)
		// The sample can be that of a key that has been deleted since.
		expiredBytes := min(max(oldExpiredBytes, expired.reservedBytes[quota.Project]), sumReservations(allowance))
		if ceiling := min(quota.MaxByteCount, fs.MaxFileSize) - quota.ByteCount + expiredBytes; ceiling != oldCeiling || expiredBytes != oldExpiredBytes {
			guards := []*wire.Condition{kvclient.FieldEquals(schema.AllowanceFieldCeiling, oldCeiling), kvclient.FieldEquals(schema.AllowanceFieldExpired, oldExpiredBytes)}
			if allowance == nil {
				guards = []*wire.Condition{kvclient.IsAbsent()}
			}
			operations = append(operations, kvclient.Update(schema.UsageGroup, schema.AllowanceKey(quota.Project),
				kvclient.AddToField(schema.AllowanceFieldAvailable, ceiling-oldCeiling),
				kvclient.SetField(schema.AllowanceFieldCeiling, ceiling), kvclient.SetField(schema.AllowanceFieldExpired, expiredBytes),
			).WithGuards(guards...))
		}
	}
	for _, project := range slices.Sorted(maps.Keys(allowances)) {
		if !hasLimit[project] {
			operations = append(operations, kvclient.Delete(schema.UsageGroup, schema.AllowanceKey(project)).WithGuards(kvclient.IsUnchanged(allowances[project])))
		}
	}
	return operations
}
