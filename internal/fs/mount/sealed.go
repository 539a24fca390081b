package mount

// A large immutable file is read and mapped through the page cache of its main inode, under an fs.File.Seal. The kernel refuses
// cached and passthrough handles of one inode together (fs/fuse/iomode.c), so a node keeps its mode until its last handle is released.

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
)

const (
	// minSealedSize is the size from which the page cache is worth the commits of a seal.
	minSealedSize = 4 << 20
	// sealTimeout bounds those commits, which need the range of the session. An open without a seal uses direct I/O.
	sealTimeout = 10 * time.Second
)

// ioMode counts the handles of a node. It is safe for concurrent use.
type ioMode struct {
	mutex       sync.Mutex
	handleCount int
	// sealedChangeTime is that at which all handles are sealed, or 0 if none is.
	sealedChangeTime int64
}

// addHandle reports false, without effect, if the other handles have another sealedChangeTime.
func (m *ioMode) addHandle(sealedChangeTime int64) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.handleCount > 0 && m.sealedChangeTime != sealedChangeTime {
		return false
	}
	m.handleCount, m.sealedChangeTime = m.handleCount+1, sealedChangeTime
	return true
}

func (m *ioMode) removeHandle() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.handleCount--; m.handleCount == 0 {
		m.sealedChangeTime = 0
	}
}

func (m *ioMode) isSealed() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.sealedChangeTime != 0
}

func (m *ioMode) hasUnsealedHandles() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.handleCount > 0 && m.sealedChangeTime == 0
}

// chooseIOMode adds handle, which was opened at attributes, to the ioMode of its node, and sets handle.isSealed.
func (s *server) chooseIOMode(ctx context.Context, handle *fileHandle, attributes *fs.Attributes) error {
	mode := &handle.node.ioMode
	if attributes.IsImmutable && attributes.Size >= minSealedSize && s.mappings != nil && !mode.hasUnsealedHandles() {
		ctx, cancel := context.WithTimeout(ctx, sealTimeout)
		defer cancel()
		handle.isSealed = handle.file.Seal(ctx, attributes) == nil && mode.addHandle(attributes.ChangeTime.UnixNano())
	}
	if handle.isSealed || mode.addHandle(0) {
		return nil
	}
	// The kernel repeats the lookup after ESTALE, and then gets a new node.
	s.resolver.ReplaceNode(handle.node.Node)
	return fmt.Errorf("inode %#x is still open as an immutable file: %w", attributes.Inode, unix.ESTALE)
}

// retainBackingID is mapping.Server.RetainBackingID for an open of target, which needs none if it is sealed.
func (s *server) retainBackingID(target *node) (backingID int32, release func(context.Context)) {
	if !target.ioMode.addHandle(0) {
		return 0, nil
	}
	backingID, releaseID := s.mappings.RetainBackingID(target.Inode)
	if backingID == 0 {
		target.ioMode.removeHandle()
		return 0, nil
	}
	return backingID, func(ctx context.Context) {
		target.ioMode.removeHandle()
		releaseID(ctx)
	}
}
