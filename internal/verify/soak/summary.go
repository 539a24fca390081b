package soak

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/verify/soak/history"
)

const (
	// listedStallLength is the duration from which a call is part of a Stall. It is below that of a failover.
	listedStallLength = 800 * time.Millisecond
	// maxListedFindingCount bounds each list of findings in a Summary.
	maxListedFindingCount = 20
)

// Summary is the result of RunMixed.
type Summary struct {
	ViolationCount int64 `json:"violation_count"`
	// ErrorCount counts the calls whose outcome is indeterminate, such as EIO.
	ErrorCount int `json:"error_count"`
	// StalledCallCount counts the calls that took over 2 s, other than waits for a lock.
	StalledCallCount    int              `json:"stalled_call_count"`
	LongestStallSeconds float64          `json:"longest_stall_seconds"`
	Counts              map[string]int64 `json:"counts"`
	// Violations and AvailabilityFindings describe the first findings.
	Violations           []string `json:"violations,omitempty"`
	AvailabilityFindings []string `json:"availability_findings,omitempty"`
	Stalls               []Stall  `json:"stalls"`
}

// Stall is an interval of wall-clock time that slow or failed calls cover without a gap.
type Stall struct {
	Start          time.Time `json:"start"`
	End            time.Time `json:"end"`
	CallCount      int       `json:"call_count"`
	ErrorCount     int       `json:"error_count"`
	LongestSeconds float64   `json:"longest_seconds"`
	LongestCall    string    `json:"longest_call"`
}

// stallRecorder keeps the slow and the failed calls of one participant.
type stallRecorder struct {
	mutex   sync.Mutex
	summary Summary
}

func (s *stallRecorder) observeCall(name string, call history.Call) {
	duration := call.End - call.Start
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.summary.LongestStallSeconds = max(s.summary.LongestStallSeconds, duration.Seconds())
	if duration > stallLimit {
		s.summary.StalledCallCount++
	}
	if duration < listedStallLength && !call.IsIndeterminate() {
		return
	}
	end := time.Now().UTC().Truncate(time.Millisecond)
	stall := Stall{Start: end.Add(-duration.Truncate(time.Millisecond)), End: end, CallCount: 1, LongestSeconds: duration.Seconds(), LongestCall: name}
	if call.IsIndeterminate() {
		stall.ErrorCount = 1
	}
	s.summary.Stalls = appendStall(s.summary.Stalls, stall)
}

// appendStall merges stall with the stalls that it overlaps. It must not end before any of them.
func appendStall(stalls []Stall, stall Stall) []Stall {
	for ; len(stalls) > 0 && !stalls[len(stalls)-1].End.Before(stall.Start); stalls = stalls[:len(stalls)-1] {
		last := stalls[len(stalls)-1]
		if last.Start.Before(stall.Start) {
			stall.Start = last.Start
		}
		if last.LongestSeconds > stall.LongestSeconds {
			stall.LongestSeconds, stall.LongestCall = last.LongestSeconds, last.LongestCall
		}
		stall.CallCount += last.CallCount
		stall.ErrorCount += last.ErrorCount
	}
	return append(stalls, stall)
}

func (r *Report) summarize(stalls *stallRecorder) Summary {
	summary := stalls.summary
	summary.ViolationCount = r.GetCount("findings: " + string(Safety))
	summary.ErrorCount = int(r.GetCount("calls with an indeterminate outcome"))
	summary.Violations, summary.AvailabilityFindings = r.ListFindings(Safety), r.ListFindings(Availability)
	summary.Counts = maps.Clone(r.counts)
	return summary
}

// MergeSummaries combines the summaries of all participants.
func MergeSummaries(summaries []Summary) Summary {
	total := Summary{Counts: map[string]int64{}, Stalls: []Stall{}}
	var stalls []Stall
	for index, summary := range summaries {
		total.ViolationCount += summary.ViolationCount
		total.ErrorCount += summary.ErrorCount
		total.StalledCallCount += summary.StalledCallCount
		total.LongestStallSeconds = max(total.LongestStallSeconds, summary.LongestStallSeconds)
		for name, count := range summary.Counts {
			total.Counts[name] += count
		}
		total.Violations = appendFindings(total.Violations, index, summary.Violations)
		total.AvailabilityFindings = appendFindings(total.AvailabilityFindings, index, summary.AvailabilityFindings)
		stalls = append(stalls, summary.Stalls...)
	}
	slices.SortFunc(stalls, func(a, b Stall) int { return a.End.Compare(b.End) })
	for _, stall := range stalls {
		total.Stalls = appendStall(total.Stalls, stall)
	}
	return total
}

func appendFindings(list []string, participantIndex int, findings []string) []string {
	for _, finding := range findings[:min(len(findings), maxListedFindingCount-len(list))] {
		list = append(list, fmt.Sprintf("participant %d: %s", participantIndex, finding))
	}
	return list
}

// CheckSuccess returns an error if a promise was violated or a call failed. Stalls are only reported.
func (s Summary) CheckSuccess() error {
	switch {
	case s.ViolationCount > 0:
		return fmt.Errorf("%d violations; the first: %s", s.ViolationCount, s.Violations[0])
	case s.ErrorCount > 0:
		return fmt.Errorf("no violation, but %d calls failed", s.ErrorCount)
	}
	return nil
}
