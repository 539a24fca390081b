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
	switch last := target.lastAttributes.Load(); {
	case !errors.Is(err, syscall.ESTALE) || last == nil || last.IsDirectory():
		return attributes, err
	case !target.cache.isOpen():
		// The kernel opens a FIFO, a device and any file with O_PATH without a request, so nothing pins them.
		removed := *last
		if target.isRegular {
			removed = *target.cache.getRepeatedAttributes()
		}
		removed.LinkCount = 0
		return &removed, nil
	case followsCreation:
		// A mount that is paused after a CREATE can lose the file, and ESTALE would make the kernel create it again.
		return nil, fmt.Errorf("inode %#x was deleted before the open that created it returned: %w", target.inode, syscall.EIO)
	}
	return nil, err
}
