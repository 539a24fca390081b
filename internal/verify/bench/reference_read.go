package bench

import (
	"context"
	"errors"

	"github.com/nereidfs/nereid/internal/verify/workload"
)

// ReferenceWorkload is the part of a ReferenceConfig on which all participants must agree.
type ReferenceWorkload struct {
	FileSize int64
	ReadSize int64
}

// ReferenceConfig configures RunReferenceRead.
type ReferenceConfig struct {
	ReferenceWorkload
	Mounts      []string
	Participant Participant
}

// ReferenceResult summarizes the reads of all mounts. A GB is 1e9 bytes.
type ReferenceResult struct {
	VerifiedGBPerSecond float64 `json:"verified_gb_per_second"`
	// VerifiedFileCount is the number of mounts that read the whole file correctly.
	VerifiedFileCount int     `json:"verified_file_count"`
	ElapsedSeconds    float64 `json:"elapsed_seconds"`
	Failures
}

// RunReferenceRead has participant 0 write one file. Every mount of every
// participant then reads it from start to end, all at the same time.
func RunReferenceRead(ctx context.Context, config ReferenceConfig) (total ReferenceResult, err error) {
	if err := errors.Join(validateRange("file size", config.FileSize, maximumFileSize), validateRange("read size", config.ReadSize, maximumCallSize)); err != nil {
		return total, err
	}
	results, err := runParticipant(ctx, config.Participant, config.Mounts, "reference", config.ReferenceWorkload, func(ctx context.Context, run *sharedRun) (result ReferenceResult, err error) {
		content := workload.NewKeystream(run.seeds[0]).GetSpan(0, config.FileSize)
		if run.participant.Index == 0 {
			if err := writeSpanFile(ctx, run.getPath(0, dataFileName), content); err != nil {
				return result, err
			}
		}
		if err := run.waitForParticipants(ctx, "written"); err != nil {
			return result, err
		}
		errs := make([]error, len(config.Mounts))
		elapsed, _ := runWorkers(ctx, len(errs), func(ctx context.Context, index int) error {
			errs[index] = verifyFile(ctx, run.getPath(index, dataFileName), content, config.ReadSize)
			return nil
		})
		result.ElapsedSeconds = elapsed.Seconds()
		for _, err := range errs {
			if !result.recordFailure(err) {
				result.VerifiedFileCount++
			}
		}
		return result, context.Cause(ctx)
	})
	for _, result := range results {
		total.VerifiedFileCount += result.VerifiedFileCount
		total.ElapsedSeconds = max(total.ElapsedSeconds, result.ElapsedSeconds)
		total.VerifiedGBPerSecond = float64(total.VerifiedFileCount) * float64(config.FileSize) / 1e9 / total.ElapsedSeconds
		total.mergeFailures(result.Failures)
	}
	return total, err
}
