package bench

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/verify/workload"
)

// maximumFileLength separates the contents of the files of one worker in its keystream.
const maximumFileLength = 1 << 32

// metadataCalls is the mix of the design target.
var metadataCalls = [...]struct {
	name    string
	percent int
	// changesFile marks a call that needs a file of its worker, and becomes a create if there is none.
	changesFile bool
	run         func(*metadataWorker, context.Context) error
}{
	{"create", 15, false, (*metadataWorker).createFile},
	{"stat", 60, false, (*metadataWorker).statFile},
	{"write", 10, true, (*metadataWorker).extendFile},
	{"rename", 5, true, (*metadataWorker).renameFile},
	{"unlink", 5, true, (*metadataWorker).unlinkFile},
	{"list", 5, false, (*metadataWorker).listDirectory},
}

// MetadataMix times a skewed mix of calls. It reads a Tree, and changes files in
// directories that all workers share. Each file has one worker, who knows its state.
type MetadataMix struct {
	Tree
	Clients
	Pace
	// DirectoryCount is the number of directories for new files.
	DirectoryCount int

	// workers holds the workers of this participant.
	workers []*metadataWorker
}

func (c *MetadataMix) validate() error {
	return errors.Join(c.Tree.validate(), c.Clients.validate(), c.Pace.validate(), validateRange("directory count", c.DirectoryCount, maximumFileCount))
}

func (c *MetadataMix) writeFiles(ctx context.Context, run *caseRun) error {
	if _, err := run.measureShares(ctx, "directories", verificationWorkerCount, c.DirectoryCount, 0, func(_ context.Context, workerIndex, index int) error {
		return os.Mkdir(run.getPath(workerIndex, fmt.Sprint(index)), 0o777)
	}); err != nil {
		return err
	}
	latencies := histogramSet{}
	for _, call := range metadataCalls {
		latencies[call.name] = &histogram{}
	}
	c.workers = make([]*metadataWorker, c.WorkerCount)
	return c.useAccessors(ctx, run, func(accessors []accessor) error {
		measured, err := run.measureWorkers(ctx, "mix", c.WorkerCount, latencies, func(ctx context.Context, workerIndex int) (int, error) {
			worker := &metadataWorker{
				mix: c, index: workerIndex, directory: run.getRelativePath(""), content: workload.NewKeystream(fmt.Sprint(run.shared.seeds[0], "/", workerIndex)),
				own: accessors[workerIndex%len(accessors)], other: accessors[(workerIndex+1)%len(accessors)],
			}
			c.workers[workerIndex%c.WorkerCount] = worker
			return c.repeatCalls(ctx, run.shared.participant.Count, func() (*histogram, error) {
				call := metadataCalls[drawCallIndex()]
				if call.changesFile && len(worker.files) == 0 {
					call = metadataCalls[0]
				}
				return latencies[call.name], call.run(worker, ctx)
			})
		})
		c.addRateMetrics(run.metrics, measured)
		return err
	})
}

func drawCallIndex() (index int) {
	for draw := rand.N(100); draw >= metadataCalls[index].percent; index++ {
		draw -= metadataCalls[index].percent
	}
	return index
}

// verifyFiles reads every byte of every file that should exist, and checks that no other name does.
func (c *MetadataMix) verifyFiles(ctx context.Context, run *caseRun) error {
	participantCount := run.shared.participant.Count
	if _, err := run.measureShares(ctx, "verify", verificationWorkerCount, c.WorkerCount*participantCount, 0, func(ctx context.Context, _, index int) error {
		worker := c.workers[index/participantCount]
		return repeatCount(ctx, len(worker.files), func(fileIndex int) error {
			file := worker.files[fileIndex]
			path := mountAccessor(run.mounts[(worker.index+1)%len(run.mounts)]).getPath(file.path)
			return verifyFile(ctx, path, worker.content.GetSpan(file.contentOffset, file.contentOffset+file.size), 16*smallWriteSize)
		})
	}); err != nil {
		return err
	}
	var surplusCount atomic.Int64
	for _, worker := range c.workers {
		surplusCount.Add(-int64(len(worker.files)))
	}
	if _, err := run.measureShares(ctx, "count", verificationWorkerCount, c.DirectoryCount, 0, func(_ context.Context, workerIndex, index int) error {
		entries, err := os.ReadDir(run.getPath(workerIndex, fmt.Sprint(index)))
		surplusCount.Add(int64(len(entries)))
		return err
	}); err != nil {
		return err
	}
	surplusCounts, err := exchangeMessages(ctx, run.shared.participant, run.shared.directories[0], "surplus", int(surplusCount.Load()))
	if total := sumCounts(surplusCounts); total != 0 {
		return fmt.Errorf("%w: the directories have %d more entries than expected", errMismatch, total)
	}
	return err
}

// metadataWorker makes the calls of one worker, and verifies each answer.
type metadataWorker struct {
	mix   *MetadataMix
	index int
	// directory is the parent of the directories for new files.
	directory string
	content   workload.Keystream
	// own makes every call except the calls that check a change, which other makes.
	own, other accessor

	files     []workerFile
	nameCount int64
	// vacatedPath is the last path that an unlink or a rename removed, or empty.
	vacatedPath string
}

type workerFile struct {
	path                string
	size, contentOffset int64
}

// makePath returns a new path in directory.
func (w *metadataWorker) makePath(directory string) string {
	w.nameCount++
	return fmt.Sprintf("%s/%d-%d", directory, w.index, w.nameCount)
}

func (w *metadataWorker) drawDirectory() string {
	return fmt.Sprintf("%s/%d", w.directory, drawSkewedIndex(w.mix.DirectoryCount))
}

// drawFileIndex prefers the newest files.
func (w *metadataWorker) drawFileIndex() int {
	return len(w.files) - 1 - drawSkewedIndex(len(w.files))
}

// statFile reads the tree ten times in twelve. The other two check a changed file and a vacated path.
func (w *metadataWorker) statFile(ctx context.Context) error {
	switch draw := rand.N(12); {
	case draw == 0 && len(w.files) > 0:
		file := w.files[w.drawFileIndex()]
		return verifySize(ctx, w.other, file.path, file.size)
	case draw == 1 && w.vacatedPath != "":
		_, err := w.other.Stat(ctx, w.vacatedPath)
		if err == nil {
			return fmt.Errorf("%w: %s exists after its unlink or rename", errMismatch, w.vacatedPath)
		} else if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	default:
		return w.mix.verifyAttributes(ctx, w.own, drawSkewedIndex(w.mix.countDirectories()), rand.N(filesPerDirectory))
	}
}

func (w *metadataWorker) listDirectory(ctx context.Context) error {
	return w.mix.verifyListing(ctx, w.own, drawSkewedIndex(w.mix.countDirectories()))
}

func (w *metadataWorker) createFile(ctx context.Context) error {
	path := w.makePath(w.drawDirectory())
	w.files = append(w.files, workerFile{path: path, contentOffset: w.nameCount * maximumFileLength})
	return w.own.writeFile(ctx, path, createFlags, nil, 0)
}

func (w *metadataWorker) extendFile(ctx context.Context) error {
	file, data := &w.files[w.drawFileIndex()], make([]byte, smallWriteSize)
	w.content.Fill(data, file.contentOffset+file.size)
	file.size += smallWriteSize
	return w.own.writeFile(ctx, file.path, unix.O_WRONLY, data, file.size-smallWriteSize)
}

// renameFile moves one file in four to another directory, which is usually in another range.
func (w *metadataWorker) renameFile(ctx context.Context) error {
	file := &w.files[w.drawFileIndex()]
	directory := filepath.Dir(file.path)
	if rand.N(4) == 0 {
		directory = w.drawDirectory()
	}
	w.vacatedPath, file.path = file.path, w.makePath(directory)
	return w.own.Rename(ctx, w.vacatedPath, file.path)
}

func (w *metadataWorker) unlinkFile(ctx context.Context) error {
	index := w.drawFileIndex()
	w.vacatedPath = w.files[index].path
	w.files = slices.Delete(w.files, index, index+1)
	return w.own.Remove(ctx, w.vacatedPath)
}
