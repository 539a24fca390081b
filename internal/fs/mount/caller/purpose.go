package caller

import (
	"slices"

	"golang.org/x/sys/unix"
)

// permissionOnlyCalls report no attributes, so the kernel requests them only to check a permission.
var permissionOnlyCalls = slices.Concat(legacyPermissionOnlyCalls, []int64{
	unix.SYS_OPENAT, unix.SYS_OPENAT2, unix.SYS_MKDIRAT, unix.SYS_MKNODAT, unix.SYS_UNLINKAT, unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2,
	unix.SYS_LINKAT, unix.SYS_SYMLINKAT, unix.SYS_READLINKAT, unix.SYS_FCHMODAT, unix.SYS_UTIMENSAT, unix.SYS_TRUNCATE,
	unix.SYS_FACCESSAT, unix.SYS_FACCESSAT2, unix.SYS_CHDIR, unix.SYS_GETXATTR, unix.SYS_LGETXATTR, unix.SYS_LISTXATTR,
	unix.SYS_LLISTXATTR, unix.SYS_SETXATTR, unix.SYS_LSETXATTR, unix.SYS_FSETXATTR, unix.SYS_REMOVEXATTR, unix.SYS_LREMOVEXATTR,
	unix.SYS_FREMOVEXATTR, unix.SYS_FCHOWNAT,
})

// IsCheckingPermission reports whether a thread is certain to use only the mode and the owner in a GETATTR reply.
func (i *Inspector) IsCheckingPermission(threadID uint32) bool {
	call, err := i.readSystemCall(threadID)
	return err == nil && !call.isNumberUncertain && slices.Contains(permissionOnlyCalls, call.number)
}

// WillRequestAttributes reports whether the kernel sends a GETATTR before it uses the attributes of a regular file that a thread is looking up.
func (i *Inspector) WillRequestAttributes(threadID uint32) bool {
	call, err := i.readSystemCall(threadID)
	if err != nil || call.isCompat {
		return false
	}
	switch call.number {
	case unix.SYS_NEWFSTATAT:
		return call.arguments[3]&unix.AT_STATX_DONT_SYNC == 0
	case unix.SYS_STATX:
		return call.arguments[2]&unix.AT_STATX_DONT_SYNC == 0 && call.arguments[3]&unix.STATX_BASIC_STATS != 0
	}
	return call.opensReadOnly()
}

// IsOpeningReadOnly reports whether a thread is opening an existing file for reading only.
func (i *Inspector) IsOpeningReadOnly(threadID uint32) bool {
	call, err := i.readSystemCall(threadID)
	return err == nil && call.opensReadOnly()
}

func (c systemCall) opensReadOnly() bool {
	return c.number == unix.SYS_OPENAT && c.arguments[2]&(unix.O_ACCMODE|unix.O_CREAT|unix.O_TRUNC|unix.O_PATH) == unix.O_RDONLY
}

// IsWaitingForProcessLock reports whether a thread that waits for a record lock is certain to wait for a POSIX one.
// The request for an OFD lock is the same. Every form of fcntl has the command as its second argument.
func (i *Inspector) IsWaitingForProcessLock(threadID uint32) bool {
	const compatWaitCommand = 14 // F_SETLKW64 of a 32-bit program.
	call, err := i.readSystemCall(threadID)
	return err == nil && (uint32(call.arguments[1]) == unix.F_SETLKW || uint32(call.arguments[1]) == compatWaitCommand)
}
