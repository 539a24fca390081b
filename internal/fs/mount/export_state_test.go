package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"
)

func (m *Mount) findRootChild(name string) *node {
	return m.server.nodes.findBinding(nodeName{fuse.FUSE_ROOT_ID, name})
}

// StartMoveToCurrentName acts as a lookup of name, in the root, that the end of another move has overtaken.
func (m *Mount) StartMoveToCurrentName(name string) (hasEnded func() bool) {
	file := m.findRootChild(name)
	m.server.startFileMove(file, m.server.nodes.getName(file))
	return func() bool {
		_, isMoving := m.server.submounts.movingNodes.Load(file)
		return !isMoving
	}
}
