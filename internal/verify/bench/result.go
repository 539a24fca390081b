package bench

import (
	"errors"
	"fmt"
	"time"

	"github.com/nereidfs/nereid/internal/verify/workload"
)

// maximumFailureMessageCount bounds Failures.Messages.
const maximumFailureMessageCount = 10

// errMismatch marks an incorrect answer, as opposed to a failed system call.
var errMismatch = workload.ErrMismatch

// Result summarizes a run. A GB is 1e9 bytes.
type Result struct {
	// VerifiedGBPerSecond is VerifiedBytes over ElapsedSeconds, so it includes
	// the time to write, rewrite and read. In a run with a duration it is MeasuredBytes over that duration.
	VerifiedGBPerSecond float64 `json:"verified_gb_per_second"`
	// VerifiedBytes sums the final sizes of the files that were entirely correct.
	VerifiedBytes     int64 `json:"verified_bytes"`
	VerifiedFileCount int   `json:"verified_file_count"`
	// MeasuredBytes is the part of VerifiedBytes that was read within the duration, after the warm-up.
	MeasuredBytes int64 `json:"measured_bytes,omitempty"`
	// ElapsedSeconds ends with the last verification, and WriteSeconds with the last rename.
	ElapsedSeconds float64 `json:"elapsed_seconds"`
	WriteSeconds   float64 `json:"write_seconds"`
	// LongestStallSeconds is the duration of the slowest system call.
	LongestStallSeconds float64 `json:"longest_stall_seconds"`
	Failures
}

// Failures counts what went wrong in a run.
type Failures struct {
	// ErrorCount counts failed calls. Each one abandons its file.
	ErrorCount int `json:"error_count"`
	// MismatchCount counts incorrect results, such as a file that was invisible or had an incorrect size or content.
	MismatchCount int `json:"mismatch_count"`
	// Messages describes the first errors and mismatches.
	Messages []string `json:"failures,omitempty"`
}

// CheckSuccess returns an error if the run had an error or a mismatch.
func (f Failures) CheckSuccess() error {
	if len(f.Messages) == 0 {
		return nil
	}
	return fmt.Errorf("%d mismatches and %d errors; the first: %s", f.MismatchCount, f.ErrorCount, f.Messages[0])
}

// recordFailure counts err, and reports whether it is not nil.
func (f *Failures) recordFailure(err error) bool {
	if errors.Is(err, errMismatch) {
		f.mergeFailures(Failures{MismatchCount: 1, Messages: []string{err.Error()}})
	} else if err != nil {
		f.mergeFailures(Failures{ErrorCount: 1, Messages: []string{err.Error()}})
	}
	return err != nil
}

func (f *Failures) mergeFailures(other Failures) {
	f.ErrorCount += other.ErrorCount
	f.MismatchCount += other.MismatchCount
	f.Messages = append(f.Messages, other.Messages[:min(len(other.Messages), maximumFailureMessageCount-len(f.Messages))]...)
}

// mergeResults combines the results of workers or participants that started together.
// duration is 0 in a run with a fixed file count.
func mergeResults(results []Result, duration time.Duration) Result {
	var total Result
	for _, result := range results {
		total.VerifiedBytes += result.VerifiedBytes
		total.MeasuredBytes += result.MeasuredBytes
		total.VerifiedFileCount += result.VerifiedFileCount
		total.ElapsedSeconds = max(total.ElapsedSeconds, result.ElapsedSeconds)
		total.WriteSeconds = max(total.WriteSeconds, result.WriteSeconds)
		total.LongestStallSeconds = max(total.LongestStallSeconds, result.LongestStallSeconds)
		total.mergeFailures(result.Failures)
	}
	if duration > 0 {
		total.VerifiedGBPerSecond = float64(total.MeasuredBytes) / 1e9 / duration.Seconds()
	} else if total.VerifiedBytes > 0 {
		total.VerifiedGBPerSecond = float64(total.VerifiedBytes) / 1e9 / total.ElapsedSeconds
	}
	return total
}
