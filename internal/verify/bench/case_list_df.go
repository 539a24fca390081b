package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"golang.org/x/sys/unix"
)

// ListAndDF times equal numbers of listings of a Tree's directories and of statfs calls.
type ListAndDF struct {
	Tree
	Pace
}

func (c *ListAndDF) validate() error {
	return errors.Join(c.Tree.validate(), c.Pace.validate())
}

func (*ListAndDF) writeFiles(context.Context, *caseRun) error { return nil }

func (c *ListAndDF) verifyFiles(ctx context.Context, run *caseRun) error {
	latencies := histogramSet{"list": {}, "df": {}}
	measured, err := run.measureWorkers(ctx, "read", c.WorkerCount, latencies, func(ctx context.Context, workerIndex int) (int, error) {
		mount := run.mounts[workerIndex%len(run.mounts)]
		return c.repeatCalls(ctx, run.shared.participant.Count, func() (*histogram, error) {
			if rand.N(2) == 0 {
				return latencies["df"], verifySpace(mount)
			}
			return latencies["list"], c.verifyListing(ctx, mountAccessor(mount), drawSkewedIndex(c.countDirectories()))
		})
	})
	c.addRateMetrics(run.metrics, measured)
	return err
}

// verifySpace checks what can be known of a filesystem that holds a tree: some of its blocks are in use.
func verifySpace(mount string) error {
	var space unix.Statfs_t
	if err := callOnPath("statfs", mount, func() error { return unix.Statfs(mount, &space) }); err != nil {
		return err
	}
	if space.Bavail > space.Bfree || space.Bfree >= space.Blocks {
		return fmt.Errorf("%w: %s has %d blocks, of which %d are free and %d available", errMismatch, mount, space.Blocks, space.Bfree, space.Bavail)
	}
	return nil
}
