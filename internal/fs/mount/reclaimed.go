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
	case !s.getCache(target).IsOpen():
		// The kernel opens a file with O_PATH without a request, so nothing pins it.
		removed := *last
		if target.isRegular {
			removed = *s.getRepeatedAttributes(target)
		}
		removed.LinkCount = 0
		return &removed, nil
	case followsCreation:
		// A mount that is paused after a CREATE can lose the file, and ESTALE would make the kernel create it again.
		return nil, fmt.Errorf("inode %#x was deleted before the open that created it returned: %w", target.inode, syscall.EIO)
	}
	return nil, err
}

// retainFIFO keeps the inode of a FIFO until the kernel forgets its node, because the kernel opens and closes it without a request.
func (s *server) retainFIFO(target *node, attributes *fs.Attributes) {
	if attributes.Mode&syscall.S_IFMT != syscall.S_IFIFO {
		return
	}
	s.nodes.mutex.Lock()
	defer s.nodes.mutex.Unlock()
	if target.releaseInode == nil {
		target.releaseInode = s.fileSystem.RetainInode(target.inode)
	}
}

func (n *node) releaseInodeLocked() {
	if n.releaseInode != nil {
		n.releaseInode()
		n.releaseInode = nil
	}
}

// releaseInodes follows the end of the connection, at which the kernel forgets no node.
func (t *nodeTable) releaseInodes() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, n := range t.nodes {
		n.releaseInodeLocked()
	}
}
