package bench

import (
	"context"
	"fmt"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/verify/workload"
)

// writeSpan passes the bytes of content to write, in order and in pieces of bulkCallSize.
func writeSpan(ctx context.Context, content workload.Span, write func(data []byte) error) error {
	writeBuffer := buffer.Allocate(bulkCallSize)
	defer writeBuffer.Release()
	return content.WritePieces(writeBuffer.Bytes(), func(data []byte, _ int64) error {
		if err := context.Cause(ctx); err != nil {
			return err
		}
		return write(data)
	})
}

// addPath names the file in a mismatch, and keeps nil.
func addPath(path string, err error) error {
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// writeSpanFile creates a durable file with the bytes of content.
func writeSpanFile(ctx context.Context, path string, content workload.Span) error {
	return useFile(path, createFlags, func(file descriptor) error {
		if err := writeSpan(ctx, content, file.writeBytes); err != nil {
			return err
		}
		return file.syncFile()
	})
}
