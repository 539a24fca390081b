package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nereidfs/nereid/client"
	"github.com/nereidfs/nereid/internal/verify/workload"
)

// ClientStream times a Go client that writes a file in one transaction, and a second one that reads it from one snapshot.
type ClientStream struct {
	FileSize int64
	// Connect starts one session with the cluster whose root the mounts show.
	Connect func(context.Context) (*client.Client, error) `json:"-"`
}

func (c *ClientStream) validate() error {
	return validateRange("file size", c.FileSize, maximumFileSize)
}

// measureClient records the rate of transfer, which has a new client, as metric.
func (c *ClientStream) measureClient(ctx context.Context, run *caseRun, metric string, transfer func(connected *client.Client, path string) error) error {
	connected, err := Clients{Connect: c.Connect}.connectClient(ctx, run)
	if err != nil {
		return err
	}
	defer connected.Close()
	startTime := time.Now()
	err = transfer(connected, run.getRelativePath(dataFileName))
	run.metrics[metric] = getMBPerSecond(c.FileSize, time.Since(startTime))
	return err
}

func (c *ClientStream) writeFiles(ctx context.Context, run *caseRun) error {
	return c.measureClient(ctx, run, "write_mb_per_second", func(connected *client.Client, path string) error {
		transaction, err := connected.BeginReplace(ctx, path, 0o666)
		if err != nil {
			return err
		}
		defer transaction.Abort()
		if err := writeSpan(ctx, run.content.GetSpan(0, c.FileSize), func(data []byte) error {
			_, err := transaction.Write(data)
			return err
		}); err != nil {
			return err
		}
		return transaction.Commit()
	})
}

func (c *ClientStream) verifyFiles(ctx context.Context, run *caseRun) error {
	return c.measureClient(ctx, run, "read_mb_per_second", func(connected *client.Client, path string) error {
		file, err := connected.Open(ctx, path)
		if err != nil {
			return classifyAbsence(err)
		}
		size, err := file.WriteTo(&verifyingWriter{path: path, expected: run.content.GetSpan(0, c.FileSize)})
		if err == nil && size != c.FileSize {
			err = fmt.Errorf("%w: %s has size %d, expected %d", errMismatch, path, size, c.FileSize)
		}
		return errors.Join(err, file.Close())
	})
}

// verifyingWriter expects the bytes of a span in order. It overwrites the data of each call.
type verifyingWriter struct {
	path     string
	expected workload.Span
	offset   int64
}

func (w *verifyingWriter) Write(data []byte) (int, error) {
	if err := addPath(w.path, w.expected.VerifyBytes(data, w.offset)); err != nil {
		return 0, err
	}
	w.offset += int64(len(data))
	return len(data), nil
}
