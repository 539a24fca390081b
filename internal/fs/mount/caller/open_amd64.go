package caller

import "golang.org/x/sys/unix"

const (
	systemCallOpen   = unix.SYS_OPEN
	systemCallRename = unix.SYS_RENAME
	systemCallStat   = unix.SYS_STAT
	systemCallLstat  = unix.SYS_LSTAT
)

var legacyPermissionOnlyCalls = []int64{
	unix.SYS_OPEN, unix.SYS_CREAT, unix.SYS_MKDIR, unix.SYS_RMDIR, unix.SYS_UNLINK, unix.SYS_RENAME, unix.SYS_LINK, unix.SYS_SYMLINK,
	unix.SYS_READLINK, unix.SYS_CHMOD, unix.SYS_ACCESS, unix.SYS_CHOWN, unix.SYS_LCHOWN,
}

var legacyCreatedPathNumbers = map[int64]int{unix.SYS_CREAT: 1, unix.SYS_MKDIR: 1, unix.SYS_MKNOD: 1, unix.SYS_SYMLINK: 2, unix.SYS_LINK: 2}

var legacyUncheckedTargetCalls = []int64{unix.SYS_CHMOD, unix.SYS_CHOWN, unix.SYS_LCHOWN}
