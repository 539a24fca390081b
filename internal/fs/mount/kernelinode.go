package mount

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// lockedXattrName is the attribute that RunWithLock pretends to remove. The kernel checks no mode for its namespace.
const lockedXattrName = "trusted.nereid"

// kernelInode implements sizecache.Inode. Its calls use O_PATH, because an open would drop the pages and break a lease.
type kernelInode struct {
	server *server
	node   *node
}

func (k kernelInode) ReadCachedSize() (size int64, isKnown bool) {
	var status unix.Statx_t
	isKnown = k.server.callOwnMount(k.node, &ownCall{}, unix.O_PATH, func(descriptor int) error {
		return unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &status)
	})
	return int64(status.Size), isKnown
}

func (k kernelInode) Stat(getSize func() (int64, bool)) {
	k.server.callOwnMount(k.node, &ownCall{getSize: getSize}, unix.O_PATH, func(descriptor int) error {
		return unix.Fstat(descriptor, new(unix.Stat_t))
	})
}

func (k kernelInode) RunWithLock(function func()) {
	k.server.callOwnMount(k.node, &ownCall{holdInodeLock: function}, unix.O_PATH, func(descriptor int) error {
		if err := unix.Removexattr(fmt.Sprintf("/proc/thread-self/fd/%d", descriptor), lockedXattrName); !errors.Is(err, unix.ENODATA) {
			return err
		}
		return nil
	})
}

func (k kernelInode) RecordSize(size int64) { k.node.sizes.RecordSize(size) }

func (k kernelInode) RecordRefresh() { k.server.settleSizes(k.node) }
