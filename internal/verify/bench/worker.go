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
	"github.com/nereidfs/nereid/internal/verify/workload"
)

const (
	// maximumTruncatedLength bounds the tail that a handoff removes from its file.
	maximumTruncatedLength = 1 << 20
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
	// interval is empty in a run with a fixed file count.
	interval measuredInterval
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

func (w *worker) getFileName(participantIndex, fileIndex int) string {
	name := fmt.Sprintf("file-%d-%d-%d", participantIndex, w.index, fileIndex)
	if w.run.SeparatesDirectories {
		name = fmt.Sprintf("worker-%d-%d/%s", participantIndex, w.index, name)
	}
	return name
}

func (w *worker) planFile(participantIndex, fileIndex int) (string, workload.Handoff) {
	name := w.getFileName(participantIndex, fileIndex)
	return name, newFilePlan(w.run.seeds[participantIndex], name, w.run.FileSize)
}

// newFilePlan rewrites the middle eighth of the file.
func newFilePlan(seed, name string, fileSize int64) workload.Handoff {
	rewriteStart := (fileSize - fileSize/8) / 2
	return workload.NewHandoff(seed+"/"+name, workload.HandoffShape{
		InitialSize: fileSize, RewriteStart: rewriteStart, RewriteEnd: rewriteStart + fileSize/8, FinalSize: fileSize - min(maximumTruncatedLength, fileSize/16),
	})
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

func (w *worker) writeFile(ctx context.Context, path string, plan workload.Handoff) error {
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

func (w *worker) writeContent(ctx context.Context, file *os.File, plan workload.Handoff) error {
	write := func(data []byte, offset int64) error {
		if err := ctx.Err(); err != nil {
			return err
		}
		return w.measureCall(func() error {
			_, err := file.WriteAt(data, offset)
			return err
		})
	}
	truncate := func(size int64) error { return w.measureCall(func() error { return file.Truncate(size) }) }
	if err := plan.WriteContent(w.data[:w.run.WriteSize], write, truncate); err != nil {
		return err
	}
	return w.measureCall(file.Sync)
}

// receiveFile waits for the file at path, if another participant writes it, and then verifies and removes it.
func (w *worker) receiveFile(ctx context.Context, path string, plan workload.Handoff) error {
	if w.run.Participant.Count > 1 {
		foundPath, err := w.run.Participant.waitForAnyFile(ctx, path, path+failedSuffix)
		if err != nil || foundPath != path {
			return err // the writer has counted its own failure
		}
	}
	return w.verifyAndRemoveFile(ctx, path, plan)
}

func (w *worker) verifyAndRemoveFile(ctx context.Context, path string, plan workload.Handoff) error {
	file, err := w.openFile(path, os.O_RDONLY)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %s is not visible after its rename", errMismatch, path)
	} else if err != nil {
		return err
	}
	measuredBytes, err := w.verifyContent(ctx, file, plan)
	if err := errors.Join(err, w.measureCall(file.Close)); err != nil {
		return fmt.Errorf("verify %s: %w", path, err)
	}
	w.result.VerifiedBytes += plan.GetSize()
	w.result.MeasuredBytes += measuredBytes
	w.result.VerifiedFileCount++
	return w.measureCall(func() error { return os.Remove(path) })
}

// verifyContent returns the number of bytes that it verified within the measured interval.
func (w *worker) verifyContent(ctx context.Context, file *os.File, plan workload.Handoff) (measuredBytes int64, err error) {
	var info fs.FileInfo
	if err := w.measureCall(func() (err error) {
		info, err = file.Stat()
		return err
	}); err != nil {
		return 0, err
	}
	if info.Size() != plan.GetSize() {
		return 0, fmt.Errorf("%w: size %d, expected %d", errMismatch, info.Size(), plan.GetSize())
	}
	for offset := int64(0); ctx.Err() == nil; {
		var length int
		err := w.measureCall(func() (err error) {
			length, err = file.Read(w.data[:w.run.ReadSize])
			return err
		})
		switch {
		case errors.Is(err, io.EOF) && offset == plan.GetSize():
			return measuredBytes, nil
		case errors.Is(err, io.EOF):
			return 0, fmt.Errorf("%w: end of file at offset %d, expected %d", errMismatch, offset, plan.GetSize())
		case err != nil:
			return 0, err
		}
		if err := plan.VerifyBytes(w.data[:length], offset); err != nil {
			return 0, err
		}
		if w.interval.containsTime(time.Now()) {
			measuredBytes += int64(length)
		}
		offset += int64(length)
	}
	return 0, ctx.Err()
}
