package bench

import (
	"errors"
	"fmt"
)

// maximumFailureMessageCount bounds Result.Failures.
const maximumFailureMessageCount = 10

// errMismatch marks an incorrect answer, as opposed to a failed system call.
var errMismatch = errors.New("mismatch")

// Result summarizes a run. A GB is 1e9 bytes.
type Result struct {
	// VerifiedGBPerSecond is VerifiedBytes over ElapsedSeconds, so it includes
	// the time to write, rewrite and read.
	VerifiedGBPerSecond float64 `json:"verified_gb_per_second"`
	// VerifiedBytes sums the final sizes of the files that were entirely correct.
	VerifiedBytes     int64 `json:"verified_bytes"`
	VerifiedFileCount int   `json:"verified_file_count"`
	// ElapsedSeconds ends with the last verification, and WriteSeconds with the last rename.
	ElapsedSeconds float64 `json:"elapsed_seconds"`
	WriteSeconds   float64 `json:"write_seconds"`
	// LongestStallSeconds is the duration of the slowest system call.
	LongestStallSeconds float64 `json:"longest_stall_seconds"`
	// ErrorCount counts failed system calls. Each one abandons its file.
	ErrorCount int `json:"error_count"`
	// MismatchCount counts files that were invisible or had an incorrect size or content.
	MismatchCount int `json:"mismatch_count"`
	// Failures describes the first errors and mismatches.
	Failures []string `json:"failures,omitempty"`
}

// CheckSuccess returns an error if the run had an error or a mismatch.
func (r *Result) CheckSuccess() error {
	if len(r.Failures) == 0 {
		return nil
	}
	return fmt.Errorf("%d mismatches and %d errors; the first: %s", r.MismatchCount, r.ErrorCount, r.Failures[0])
}

func (r *Result) recordFailure(err error) {
	if errors.Is(err, errMismatch) {
		r.MismatchCount++
	} else {
		r.ErrorCount++
	}
	r.appendFailures(err.Error())
}

func (r *Result) appendFailures(messages ...string) {
	r.Failures = append(r.Failures, messages[:min(len(messages), maximumFailureMessageCount-len(r.Failures))]...)
}

// mergeResults combines the results of workers or participants that started together.
func mergeResults(results []Result) Result {
	var total Result
	for _, result := range results {
		total.VerifiedBytes += result.VerifiedBytes
		total.VerifiedFileCount += result.VerifiedFileCount
		total.ElapsedSeconds = max(total.ElapsedSeconds, result.ElapsedSeconds)
		total.WriteSeconds = max(total.WriteSeconds, result.WriteSeconds)
		total.LongestStallSeconds = max(total.LongestStallSeconds, result.LongestStallSeconds)
		total.ErrorCount += result.ErrorCount
		total.MismatchCount += result.MismatchCount
		total.appendFailures(result.Failures...)
	}
	if total.VerifiedBytes > 0 {
		total.VerifiedGBPerSecond = float64(total.VerifiedBytes) / 1e9 / total.ElapsedSeconds
	}
	return total
}
