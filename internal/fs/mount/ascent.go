package mount

// The kernel resolves ".." from its cached ancestry, without a lookup. In a directory
// that another mount has moved, "../name" would therefore be another directory's file.
// The mount sees a GETATTR of the moved directory and then one of its former parent,
// and fails the latter with ESTALE. The kernel repeats a call once after that error,
// so if the two requests came from separate calls, the program never sees it.

import (
	"fmt"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs"
)

// recordAncestry notes a GETATTR of threadID that has found attributes for directory.
func (s *server) recordAncestry(threadID uint32, directory *node, attributes *fs.Attributes) {
	if attributes.Parent == 0 || directory.isRenaming.Load() {
		return
	}
	if parent := s.nodes.findParent(directory); parent != nil && parent.inode != attributes.Parent {
		s.formerParents.Store(threadID, parent)
	}
}

// checkAscent fails a GETATTR of directory if threadID has reached it from a former subdirectory.
func (s *server) checkAscent(threadID uint32, directory *node) error {
	if parent, _ := s.formerParents.LoadAndDelete(threadID); parent == directory && s.inspector.MayBeAscending(threadID) {
		return fmt.Errorf("directory %#x is no longer the parent: %w", directory.inode, syscall.ESTALE)
	}
	return nil
}
