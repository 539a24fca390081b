package bench

import (
	"context"
	"fmt"

	"github.com/nereidfs/nereid/internal/base/buffer"
)

// generate passes the bytes of s to write, in order and in pieces of bulkCallSize.
func (s span) generate(ctx context.Context, write func(data []byte) error) error {
	writeBuffer := buffer.Allocate(bulkCallSize)
	defer writeBuffer.Release()
	return repeatCount(ctx, int((s.end-s.start+bulkCallSize-1)/bulkCallSize), func(index int) error {
		offset := s.start + int64(index)*bulkCallSize
		data := writeBuffer.Bytes()[:min(bulkCallSize, s.end-offset)]
		s.content.fill(data, offset)
		return write(data)
	})
}

// verifyBytes compares data, which it overwrites, with the bytes at offset of a file that holds s.
func (s span) verifyBytes(path string, data []byte, offset int64) error {
	if offset+int64(len(data)) > s.end-s.start {
		return fmt.Errorf("%w: %s exceeds the expected size %d", errMismatch, path, s.end-s.start)
	}
	if index := s.content.findDifference(data, s.start+offset); index >= 0 {
		return fmt.Errorf("%w: %s has an incorrect byte at offset %d", errMismatch, path, offset+int64(index))
	}
	return nil
}

// writeSpanFile creates a durable file with the bytes of content.
func writeSpanFile(ctx context.Context, path string, content span) error {
	return useFile(path, createFlags, func(file descriptor) error {
		if err := content.generate(ctx, file.writeBytes); err != nil {
			return err
		}
		return file.syncFile()
	})
}
