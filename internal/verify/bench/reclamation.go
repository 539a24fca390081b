package bench

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/base/clock"
)

const (
	// Metadata and logs also grow during a run. The used space may therefore keep
	// spaceSlackBytes, and the abandoned bytes divided by spaceSlackDivisor.
	spaceSlackBytes   = 5 << 20
	spaceSlackDivisor = 10
	// The wait also lasts until no poll has seen a decrease of minimumDecreaseBytes for spaceQuietSeconds.
	minimumDecreaseBytes = 320 << 10
	spaceQuietSeconds    = 5
	spacePollInterval    = 500 * time.Millisecond
)

// Reclamation is the outcome of a wait for the space of dead clients. It is
// valid only if nothing else uses the filesystem. Its sizes are bytes of files, as in statfs.
type Reclamation struct {
	AbandonedBytes int64 `json:"abandoned_bytes"`
	// InitialExcessBytes and FinalExcessBytes are the used space that no file explains, before and after the wait.
	InitialExcessBytes int64 `json:"initial_excess_bytes"`
	FinalExcessBytes   int64 `json:"final_excess_bytes"`
	// WaitSeconds ends with the last decrease.
	WaitSeconds float64 `json:"wait_seconds"`
}

func measureUsedBytes(path string) (int64, error) {
	var space unix.Statfs_t
	err := callOnPath("statfs", path, func() error { return unix.Statfs(path, &space) })
	return int64(space.Blocks-space.Bfree) * space.Frsize, err
}

// waitForReclamation waits until the used space has grown from initialUsedBytes
// by no more than liveBytes explain. It returns a mismatch after the participant timeout.
func (r *sharedRun) waitForReclamation(ctx context.Context, initialUsedBytes, liveBytes, abandonedBytes int64) (Reclamation, error) {
	result := Reclamation{AbandonedBytes: abandonedBytes}
	limitBytes := spaceSlackBytes + result.AbandonedBytes/spaceSlackDivisor
	startTime := time.Now()
	for isFirst := true; ; isFirst = false {
		usedBytes, err := measureUsedBytes(r.directories[0])
		if err != nil {
			return result, err
		}
		excessBytes, elapsedSeconds := usedBytes-initialUsedBytes-liveBytes, time.Since(startTime).Seconds()
		if isFirst {
			result.InitialExcessBytes = excessBytes
		} else if excessBytes < result.FinalExcessBytes-minimumDecreaseBytes {
			result.WaitSeconds = elapsedSeconds
		}
		result.FinalExcessBytes = excessBytes
		if excessBytes <= limitBytes && elapsedSeconds > result.WaitSeconds+spaceQuietSeconds {
			return result, nil
		}
		if time.Since(startTime) > r.participant.Timeout {
			return result, fmt.Errorf("%w: %d bytes are not reclaimed after %v, expected at most %d", errMismatch, result.FinalExcessBytes, r.participant.Timeout, limitBytes)
		}
		if !clock.Sleep(ctx, spacePollInterval) {
			return result, context.Cause(ctx)
		}
	}
}
