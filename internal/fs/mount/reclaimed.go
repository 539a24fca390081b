package mount

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs"
)

// readNodeAttributes is readAttributes for an inode that may have been reclaimed.
func (s *server) readNodeAttributes(ctx context.Context, threadID uint32, target *node, getattrFlags uint32, handleID uint64) (*fs.Attributes, error) {
	attributes, err := s.readAttributes(ctx, threadID, target, getattrFlags, handleID)
	followsCreation := target.isUnchecked.Swap(false)
	switch last := target.LastAttributes.Load(); {
	case !errors.Is(err, syscall.ESTALE) || last == nil || last.IsDirectory():
		return attributes, err
	case !s.getCache(target).IsOpen():
		// The kernel opens a file with O_PATH without a request, so nothing pins it.
		removed := *last
		if target.IsRegular {
			removed = *s.getRepeatedAttributes(target)
		}
		removed.LinkCount = 0
		return &removed, nil
	case followsCreation:
		// A mount that is paused after a CREATE can lose the file, and ESTALE would make the kernel create it again.
		return nil, fmt.Errorf("inode %#x was deleted before the open that created it returned: %w", target.Inode, syscall.EIO)
	}
	return nil, err
}
