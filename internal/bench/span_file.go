package bench

import (
	"context"

	"github.com/nereidfs/nereid/internal/buffer"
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

// writeSpanFile creates a durable file with the bytes of content.
func writeSpanFile(ctx context.Context, path string, content span) error {
	return useFile(path, createFlags, func(file descriptor) error {
		if err := content.generate(ctx, file.writeBytes); err != nil {
			return err
		}
		return file.syncFile()
	})
}
