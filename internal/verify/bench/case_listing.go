package bench

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"time"
)

const listingWorkerCount = 12

// Listing times "ls -l" on the first mount, in a directory of empty files that the other mounts created.
type Listing struct {
	EntryCount int
}

func (c *Listing) validate() error {
	return validateRange("entry count", c.EntryCount, maximumFileCount)
}

// formatEntryName returns a name that ls sorts by entryIndex.
func formatEntryName(entryIndex int) string {
	return fmt.Sprintf("%08d", entryIndex)
}

func (c *Listing) writeFiles(ctx context.Context, run *caseRun) error {
	_, err := runWorkers(ctx, listingWorkerCount, func(ctx context.Context, workerIndex int) error {
		mountIndex := 1 + workerIndex%(len(run.directories)-1)
		fileCount := (c.EntryCount + listingWorkerCount - 1 - workerIndex) / listingWorkerCount
		return repeatCount(ctx, fileCount, func(fileIndex int) error {
			return createEmptyFile(run.getPath(mountIndex, formatEntryName(fileIndex*listingWorkerCount+workerIndex)))
		})
	})
	return err
}

// verifyFiles runs the real ls, whose extended attribute requests are part of the cost.
func (c *Listing) verifyFiles(ctx context.Context, run *caseRun) error {
	var diagnostics strings.Builder
	command := exec.CommandContext(ctx, "ls", "-l", "--", run.directories[0])
	command.Env = []string{"LC_ALL=C"} // other variables change the format
	command.Stderr = &diagnostics
	startTime := time.Now()
	output, err := command.Output()
	if err != nil {
		return fmt.Errorf("%s: %w: %.200s", command, err, &diagnostics)
	}
	run.metrics["elapsed_seconds"] = time.Since(startTime).Seconds()

	lines := strings.Split(strings.TrimSpace(string(output)), "\n")[1:] // the first line is the block total
	if len(lines) != c.EntryCount {
		return fmt.Errorf("%w: %s printed %d entries, expected %d", errMismatch, command, len(lines), c.EntryCount)
	}
	for entryIndex, line := range lines {
		// The fields are mode, link count, owner, group, size, three of the time, and name.
		fields, name := strings.Fields(line), formatEntryName(entryIndex)
		if len(fields) < 9 || line[0] != '-' || fields[1] != "1" || fields[len(fields)-5] != "0" || fields[len(fields)-1] != name {
			return fmt.Errorf("%w: %s printed %q, expected the empty regular file %s with 1 link", errMismatch, command, line, name)
		}
	}
	return nil
}
