package bench

import (
	"context"
	"errors"
	"fmt"
	"hash/crc64"
	"log/slog"

	"github.com/nereidfs/nereid/internal/verify/soak"
)

const (
	minimumMixedFileSize = 4 << 10
	maximumMixedRate     = 1000
)

// MixedConfig configures RunMixed.
type MixedConfig struct {
	soak.MixedWorkload
	Mounts      []string
	Participant Participant
	// FindingsDirectory is a local directory that receives the details of each finding.
	FindingsDirectory string
	Logger            *slog.Logger
}

func (c *MixedConfig) validate() error {
	switch {
	case c.Duration <= 0:
		return fmt.Errorf("duration must be positive, got %v", c.Duration)
	case c.MaxFileSize < minimumMixedFileSize || c.MaxFileSize > maximumFileSize:
		return fmt.Errorf("maximum file size must be between %d and %d bytes, got %d", minimumMixedFileSize, int64(maximumFileSize), c.MaxFileSize)
	}
	return errors.Join(validateRate("file rate", c.FileRate), validateRate("round rate", c.RoundRate))
}

func validateRate(name string, rate float64) error {
	if rate >= 1.0/maximumMixedRate && rate <= maximumMixedRate {
		return nil
	}
	return fmt.Errorf("%s must be between %v and %d, got %v", name, 1.0/maximumMixedRate, maximumMixedRate, rate)
}

// RunMixed runs the mixed load with the outside check of package soak, and returns the combined result of all participants.
func RunMixed(ctx context.Context, config MixedConfig) (soak.Summary, error) {
	if err := config.validate(); err != nil {
		return soak.Summary{}, err
	}
	summaries, err := runParticipant(ctx, config.Participant, config.Mounts, "mixed", config.MixedWorkload, func(ctx context.Context, run *sharedRun) (soak.Summary, error) {
		return soak.RunMixed(ctx, soak.MixedConfig{
			MixedWorkload:     config.MixedWorkload,
			Directories:       run.directories,
			ParticipantIndex:  run.participant.Index,
			ParticipantCount:  run.participant.Count,
			Seed:              crc64.Checksum([]byte(run.seeds[0]), crc64.MakeTable(crc64.ISO)),
			FindingsDirectory: config.FindingsDirectory,
			Logger:            config.Logger,
		})
	})
	return soak.MergeSummaries(summaries), err
}
