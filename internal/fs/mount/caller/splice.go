package caller

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// ErrSplice is the result of FindCall for a write from kernel memory. Its caller holds the inode lock.
var ErrSplice = fmt.Errorf("%w: the call is sendfile, splice or copy_file_range", ErrNotInspectable)

// isSpliceInto reports whether call copies within the kernel to the file of request.
func isSpliceInto(request Request, call systemCall) bool {
	switch call.number {
	case unix.SYS_SENDFILE:
		return verifyFile(request, int32(call.arguments[0])) == nil
	case unix.SYS_SPLICE, unix.SYS_COPY_FILE_RANGE:
		return verifyFile(request, int32(call.arguments[2])) == nil
	}
	return false
}
