package bench

import (
	"context"
	"errors"

	"github.com/nereidfs/nereid/internal/verify/workload"
)

// Populate times the creation of a Tree, which it leaves in place.
type Populate struct {
	Tree
	Clients
	// WorkerCount is per participant.
	WorkerCount int
}

func (c *Populate) validate() error {
	return errors.Join(c.Tree.validate(), c.Clients.validate(), validateRange("worker count", c.WorkerCount, maximumWorkerCount))
}

func (c *Populate) writeFiles(ctx context.Context, run *caseRun) error {
	return c.useAccessors(ctx, run, func(accessors []accessor) error {
		if _, err := run.measureShares(ctx, "root", 1, 1, 0, func(ctx context.Context, _, _ int) error {
			return accessors[0].Mkdir(ctx, "/"+c.Name, 0o777)
		}); err != nil {
			return err
		}
		parentCount := (c.countDirectories() + directoriesPerParent - 1) / directoriesPerParent
		if _, err := run.measureShares(ctx, "parents", 1, parentCount, 0, func(ctx context.Context, _, parentIndex int) error {
			return accessors[0].Mkdir(ctx, c.getParentPath(parentIndex), 0o777)
		}); err != nil {
			return err
		}
		measured, err := run.measureShares(ctx, "write", c.WorkerCount, c.countDirectories(), 0, func(ctx context.Context, workerIndex, directoryIndex int) error {
			return c.fillDirectory(ctx, accessors[workerIndex%len(accessors)], run.content, directoryIndex)
		})
		directoryCount, directoriesPerSecond := measured.getTotalAndRate()
		run.metrics["file_count"], run.metrics["files_per_second"] = directoryCount*filesPerDirectory, directoriesPerSecond*filesPerDirectory
		return err
	})
}

func (c *Populate) fillDirectory(ctx context.Context, target accessor, content workload.Keystream, directoryIndex int) error {
	if err := target.Mkdir(ctx, c.getDirectoryPath(directoryIndex), 0o777); err != nil {
		return err
	}
	return repeatCount(ctx, filesPerDirectory, func(fileIndex int) error {
		size := getTreeFileSize(fileIndex)
		data := make([]byte, min(size, smallWriteSize))
		content.Fill(data, int64(directoryIndex*filledFileCount+fileIndex)*smallWriteSize)
		return target.writeFile(ctx, c.getFilePath(directoryIndex, fileIndex), createFlags, data, size-int64(len(data)))
	})
}

// verifyFiles lists each directory of the next participant, and checks the size of one file in it.
func (c *Populate) verifyFiles(ctx context.Context, run *caseRun) error {
	_, err := run.measureShares(ctx, "verify", min(c.WorkerCount, verificationWorkerCount), c.countDirectories(), 1,
		func(ctx context.Context, workerIndex, directoryIndex int) error {
			source := mountAccessor(run.mounts[(workerIndex+1)%len(run.mounts)])
			return errors.Join(c.verifyListing(ctx, source, directoryIndex), c.verifyAttributes(ctx, source, directoryIndex, directoryIndex%(filledFileCount+1)))
		})
	return err
}
