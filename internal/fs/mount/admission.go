package mount

import (
	"fmt"
	"syscall"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
)

// admitCaller refuses a request from outside the PID namespace of the mount, whose thread ID is 0.
// Neither the rest of its call nor the groups and capabilities of its caller are readable.
func (s *server) admitCaller(header *fuse.InHeader) error {
	if header.Pid != 0 || s.allowsSplitCalls || needsNoCaller(header) {
		return nil
	}
	err := fmt.Errorf("%s by user %d (run the mount in the PID namespace of its callers or above, or pass --allow-split-calls): %w",
		fusedev.GetOperationName(header.Opcode), header.Uid, syscall.EACCES)
	s.countAndLog(&s.refusedCallerCount, "refused a caller outside the PID namespace of the mount", err)
	return err
}

// needsNoCaller reports whether the request with header can be the kernel's own, releases something, or only describes the mount point.
func needsNoCaller(header *fuse.InHeader) bool {
	switch fusedev.GetOperationName(header.Opcode) {
	case "flush", "release", "releasedir", "statfs":
		return true
	case "getattr", "statx":
		return header.NodeId == fuse.FUSE_ROOT_ID
	case "read":
		return (*fuse.ReadIn)(unsafe.Pointer(header)).ReadFlags&fuse.READ_LOCKOWNER == 0
	default:
		return false
	}
}
