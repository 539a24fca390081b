package simulation

import (
	"fmt"
	"math/rand/v2"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs"
)

const movedDirectoryCount = 8

// moveWorkload moves directories into each other, in a deeper tree than the tree of
// namespaceWorkload. A cycle fails a later move with ELOOP, or the final fsck.
type moveWorkload struct {
	*simulation
	// directories begins with the top, which stays. Each of the others has its index as its name.
	directories []uint64
	// parents holds the last known parent of each directory.
	parents []uint64
}

func newMoveWorkload(s *simulation, creator *client) workload {
	top := s.createInode(creator, "moves", superuser, true)
	w := &moveWorkload{simulation: s, directories: []uint64{top}, parents: []uint64{fs.RootInode}}
	for index := 1; index <= movedDirectoryCount; index++ {
		w.directories, w.parents = append(w.directories, s.createInode(creator, formatMovedName(index), superuser, true)), append(w.parents, fs.RootInode)
	}
	return w
}

func formatMovedName(index int) string { return fmt.Sprint("moved", index) }

func (w *moveWorkload) runStep(c *client) {
	w.checkError(c, "move a directory", w.moveDirectory(c, drawElement(w.directories...)))
}

func (w *moveWorkload) probe(c *client) error { return w.moveDirectory(c, w.directories[0]) }

func (w *moveWorkload) moveDirectory(c *client, destination uint64) error {
	index := 1 + rand.IntN(movedDirectoryCount)
	name := formatMovedName(index)
	_, err := c.fileSystem.Rename(c.ctx, superuser, w.parents[index], name, destination, name, 0)
	w.recordEvent("%s moved %s to %#x: %v", c.Name, name, destination, err)
	switch fs.GetErrno(err) {
	case 0:
		w.parents[index] = destination
	case syscall.EINVAL: // The destination is below the directory.
	case syscall.ENOENT:
		for _, parent := range w.directories {
			if _, err := c.fileSystem.Lookup(c.ctx, superuser, parent, name); err == nil {
				w.parents[index] = parent
			}
		}
	default:
		return err
	}
	return nil
}
