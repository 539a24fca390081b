package mount

// A read beyond the budget of package fusedev may need an unavailable range, or far less memory than its length.
// It waits for its ranges with reads of single bytes, and only then takes memory, from a second budget.

import (
	"context"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
)

// maxStalledReplyBytes bounds the replies to such reads.
const maxStalledReplyBytes = 80 << 20

// admitRead must precede the use of the reply buffer of input, whose call reads callLength bytes.
func (s *server) admitRead(ctx context.Context, input *fuse.ReadIn, file *fs.File, callLength int64) (release func(hasSucceeded bool), _ error) {
	if input.ReadFlags&fusedev.ReadFlagStalled == 0 {
		return func(bool) {}, nil
	}
	lastOffset := int64(input.Offset) + callLength - 1
	for offset := int64(input.Offset); ; offset += min(smallRequestLength, lastOffset-offset) {
		size, err := probeByte(ctx, file, offset)
		if err != nil {
			return nil, err
		}
		if lastOffset = min(lastOffset, size-1); offset >= lastOffset {
			break
		}
	}
	length := max(0, min(int64(input.Size), lastOffset+1-int64(input.Offset)))
	return s.stalledReadBudget.Acquire(ctx, length)
}

// probeByte returns the size of file once its byte at offset is available.
func probeByte(ctx context.Context, file *fs.File, offset int64) (size int64, _ error) {
	view, err := file.OpenViewWithoutReadahead(ctx, offset, 1)
	if err != nil {
		return 0, err
	}
	defer view.Close()
	_, err = view.ReadAt(ctx, make([]byte, 1), offset)
	return view.GetSize(), err
}
