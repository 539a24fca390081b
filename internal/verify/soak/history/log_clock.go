package history

import "time"

const (
	// unboundedOffset exceeds the duration of any run.
	unboundedOffset = 100 * 365 * 24 * time.Hour
	// Two clocks drift apart by at most the elapsed time divided by driftDivisor.
	driftDivisor = 1000
)

// LogHistory holds the calls of one machine on a log, on that machine's clock.
type LogHistory struct {
	Appends []Append
	Reads   []LogRead
}

// TranslateLog returns remote with intervals that contain the true ones on the clock
// of local. All calls of remote had returned at the local time arrivalTime.
//
// It assumes nothing about the offset between the clocks. A read cannot return a
// record before its append has begun, however incorrect the filesystem is, so
// the records that each machine read from the other bound the offset from both sides.
func TranslateLog(local, remote LogHistory, arrivalTime time.Duration) LogHistory {
	// The offset is the remote clock less the local one.
	minOffset, maxOffset := -findShortestDelay(remote.Appends, local.Reads), findShortestDelay(local.Appends, remote.Reads)
	translated := LogHistory{Appends: append([]Append(nil), remote.Appends...), Reads: append([]LogRead(nil), remote.Reads...)}
	var calls []*Call
	for index := range translated.Appends {
		calls = append(calls, &translated.Appends[index].Call)
	}
	for index := range translated.Reads {
		calls = append(calls, &translated.Reads[index].Call)
	}
	firstStart, lastEnd := unboundedOffset, -unboundedOffset
	for _, call := range calls {
		firstStart, lastEnd = min(firstStart, call.Start), max(lastEnd, call.End)
	}
	drift := (lastEnd - firstStart) / driftDivisor
	for _, call := range calls {
		call.Start, call.End = call.Start-maxOffset-drift, min(arrivalTime, call.End-minOffset+drift)
	}
	return translated
}

// findShortestDelay returns the least difference between the end of a read and the start of an append whose record it returned.
func findShortestDelay(appends []Append, reads []LogRead) time.Duration {
	starts := make(map[uint32]time.Duration, len(appends))
	for _, record := range appends {
		starts[record.WriteID] = record.Start
	}
	delay := unboundedOffset
	for _, read := range reads {
		for _, writeID := range read.WriteIDs {
			if start, isKnown := starts[writeID]; isKnown {
				delay = min(delay, read.End-start)
			}
		}
	}
	return delay
}
