package fs

import "context"

// CachePeriod is a time throughout which the writers have waited for a CacheSet. The zero value has ended.
type CachePeriod struct {
	set        *CacheSet
	lapseCount int
}

// ConfirmPeriod is Confirm, and also returns a period at whose start no version was later than the result.
func (s *CacheSet) ConfirmPeriod(ctx context.Context, observed ContentVersion, needsEveryChange bool) (ContentVersion, CachePeriod, error) {
	if _, err := s.Confirm(ctx, observed, needsEveryChange); err != nil {
		return ContentVersion{}, CachePeriod{}, err
	}
	period := CachePeriod{s, s.CountLapses()}
	version, err := s.Confirm(ctx, observed, needsEveryChange)
	return version, period, err
}

// IsCurrent reports by the clock whether the period lasts, so it is false even before Expire has been called.
func (p CachePeriod) IsCurrent() bool {
	return p.set != nil && !p.set.HasExpired() && p.set.CountLapses() == p.lapseCount
}
