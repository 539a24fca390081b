package caller

import "golang.org/x/sys/unix"

const (
	systemCallDup2   = unix.SYS_DUP2
	systemCallAccess = unix.SYS_ACCESS
	systemCallOpen   = unix.SYS_OPEN
	systemCallRename = unix.SYS_RENAME
	systemCallStat   = unix.SYS_STAT
	systemCallLstat  = unix.SYS_LSTAT
)

var legacyPermissionOnlyCalls = []int64{
	unix.SYS_OPEN, unix.SYS_CREAT, unix.SYS_MKDIR, unix.SYS_RMDIR, unix.SYS_UNLINK, unix.SYS_RENAME, unix.SYS_LINK, unix.SYS_SYMLINK,
	unix.SYS_READLINK, unix.SYS_CHMOD, unix.SYS_ACCESS, unix.SYS_CHOWN, unix.SYS_LCHOWN,
}

var legacyUncheckedTargetCalls = []int64{unix.SYS_CHMOD, unix.SYS_CHOWN, unix.SYS_LCHOWN}

var legacyOtherPathCalls = []int64{unix.SYS_UTIME, unix.SYS_UTIMES, unix.SYS_FUTIMESAT, unix.SYS_MKNOD}
