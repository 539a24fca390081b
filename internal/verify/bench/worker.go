package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
)

const (
	// partialSuffix marks a file that is still being written.
	partialSuffix = ".partial"
	// failedSuffix tells another participant not to wait for a file.
	failedSuffix = ".failed"
)

// worker hands off files one after another.
type worker struct {
	run   *handoffRun
	index int
	// data is page-aligned, so the kernel splits a call into the fewest requests.
	data   []byte
	result Result
}

func newWorker(run *handoffRun, index int) *worker {
	data := buffer.Allocate(int(max(run.WriteSize, run.ReadSize))).Bytes()
	clear(data) // takes the page faults now
	return &worker{run: run, index: index, data: data}
}

func (w *worker) handOffFiles(ctx context.Context, startTime time.Time) Result {
	participant := w.run.Participant
	for fileIndex := 0; fileIndex < w.run.FileCount && ctx.Err() == nil; fileIndex++ {
		name, plan := w.planFile(participant.Index, fileIndex)
		path := w.run.getPath(w.index, name)
		if err := w.writeFile(ctx, path, plan); err != nil {
			w.result.recordFailure(err)
			if participant.Count == 1 {
				continue
			}
			_ = os.WriteFile(path+failedSuffix, nil, 0o666) // without the marker the reader times out
		}
		w.result.WriteSeconds = time.Since(startTime).Seconds()

		name, plan = w.planFile(w.run.getPreviousIndex(), fileIndex)
		if err := w.receiveFile(ctx, w.run.getPath(w.index+1, name), plan); err != nil {
			w.result.recordFailure(err)
		}
		w.result.ElapsedSeconds = time.Since(startTime).Seconds()
	}
	return w.result
}

func (w *worker) planFile(participantIndex, fileIndex int) (string, filePlan) {
	name := fmt.Sprintf("file-%d-%d-%d", participantIndex, w.index, fileIndex)
	if w.run.SeparatesDirectories {
		name = fmt.Sprintf("worker-%d-%d/%s", participantIndex, w.index, name)
	}
	return name, newFilePlan(w.run.seeds[participantIndex], name, w.run.FileSize)
}

// measureCall runs one system call and records its duration.
func (w *worker) measureCall(call func() error) error {
	startTime := time.Now()
	err := call()
	w.result.LongestStallSeconds = max(w.result.LongestStallSeconds, time.Since(startTime).Seconds())
	return err
}

func (w *worker) openFile(path string, flag int) (file *os.File, err error) {
	err = w.measureCall(func() error {
		file, err = os.OpenFile(path, flag, 0o666)
		return err
	})
	return file, err
}

func (w *worker) writeFile(ctx context.Context, path string, plan filePlan) error {
	if w.run.SeparatesDirectories {
		if err := w.measureCall(func() error { return os.MkdirAll(filepath.Dir(path), 0o777) }); err != nil {
			return err
		}
	}
	flag := os.O_WRONLY | os.O_CREATE | os.O_EXCL
	if w.run.SyncsWrites {
		flag |= os.O_SYNC
	}
	file, err := w.openFile(path+partialSuffix, flag)
	if err != nil {
		return err
	}
	if err := errors.Join(w.writeContent(ctx, file, plan), w.measureCall(file.Close)); err != nil {
		return err
	}
	return w.measureCall(func() error { return os.Rename(path+partialSuffix, path) })
}

func (w *worker) writeContent(ctx context.Context, file *os.File, plan filePlan) error {
	for _, span := range [...]span{plan.initial, plan.rewritten} {
		for offset := span.start; offset < span.end; offset += w.run.WriteSize {
			if err := ctx.Err(); err != nil {
				return err
			}
			data := w.data[:min(w.run.WriteSize, span.end-offset)]
			span.content.fill(data, offset)
			if err := w.measureCall(func() error {
				_, err := file.WriteAt(data, offset)
				return err
			}); err != nil {
				return err
			}
		}
	}
	if err := w.measureCall(func() error { return file.Truncate(plan.finalSize) }); err != nil {
		return err
	}
	return w.measureCall(file.Sync)
}

// receiveFile verifies and removes the file at path.
func (w *worker) receiveFile(ctx context.Context, path string, plan filePlan) error {
	if w.run.Participant.Count > 1 {
		foundPath, err := w.run.Participant.waitForAnyFile(ctx, path, path+failedSuffix)
		if err != nil || foundPath != path {
			return err // the writer has counted its own failure
		}
	}
	file, err := w.openFile(path, os.O_RDONLY)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %s is not visible after its rename", errMismatch, path)
	} else if err != nil {
		return err
	}
	if err := errors.Join(w.verifyContent(ctx, file, plan), w.measureCall(file.Close)); err != nil {
		return fmt.Errorf("verify %s: %w", path, err)
	}
	w.result.VerifiedBytes += plan.finalSize
	w.result.VerifiedFileCount++
	return w.measureCall(func() error { return os.Remove(path) })
}

func (w *worker) verifyContent(ctx context.Context, file *os.File, plan filePlan) error {
	var info fs.FileInfo
	if err := w.measureCall(func() (err error) {
		info, err = file.Stat()
		return err
	}); err != nil {
		return err
	}
	if info.Size() != plan.finalSize {
		return fmt.Errorf("%w: size %d, expected %d", errMismatch, info.Size(), plan.finalSize)
	}
	for offset := int64(0); ctx.Err() == nil; {
		var length int
		err := w.measureCall(func() (err error) {
			length, err = file.Read(w.data[:w.run.ReadSize])
			return err
		})
		switch {
		case errors.Is(err, io.EOF) && offset == plan.finalSize:
			return nil
		case errors.Is(err, io.EOF):
			return fmt.Errorf("%w: end of file at offset %d, expected %d", errMismatch, offset, plan.finalSize)
		case err != nil:
			return err
		}
		if err := plan.verifyBytes(w.data[:length], offset); err != nil {
			return err
		}
		offset += int64(length)
	}
	return ctx.Err()
}
