package fs

import (
	"bytes"
	"context"
	"fmt"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// WriteIfSize is Write on condition that the file has expectedSize. Otherwise it fails with ESTALE.
func (file *File) WriteIfSize(ctx context.Context, credentials Credentials, data []byte, offset, expectedSize int64) error {
	if err := file.checkQuota(ctx, offset, int64(len(data))); err != nil {
		return err
	}
	hasExpectedSize := kvclient.Check(file.GetInode(), schema.StatKey(),
		kvclient.FieldAtLeast(wire.ExtentFieldLength, expectedSize), kvclient.FieldAtMost(wire.ExtentFieldLength, expectedSize))
	_, err := file.write(ctx, credentials, content.WriteRequest{
		Offset: offset, Data: bytes.NewReader(data), Length: int64(len(data)), Operations: []*wire.Operation{hasExpectedSize},
	})
	if isConditionError(err) {
		return fmt.Errorf("size of inode %#x is not %d: %w", file.GetInode(), expectedSize, syscall.ESTALE)
	}
	return err
}
