package caller

import "golang.org/x/sys/unix"

const (
	systemCallOpen   = unix.SYS_OPEN
	systemCallRename = unix.SYS_RENAME
)
