package caller

import (
	"cmp"

	"golang.org/x/sys/unix"
)

// createdPathNumbers maps each call that creates a name to the number of the argument with that path, counted from 1.
var createdPathNumbers = map[int64]int{
	unix.SYS_MKDIRAT: 2, unix.SYS_MKNODAT: 2, unix.SYS_SYMLINKAT: 3, unix.SYS_LINKAT: 4, unix.SYS_RENAMEAT: 4, unix.SYS_RENAMEAT2: 4,
	systemCallRename: 2, systemCallOpen: 1, unix.SYS_OPENAT: 2, unix.SYS_OPENAT2: 2,
}

// GetCreatedPath returns the path that a thread is about to create, or "". Like those of GetChangedPaths, it is only a hint.
func (i *Inspector) GetCreatedPath(threadID uint32) string {
	if flags, isOpening := i.GetOpenFlags(threadID); isOpening && flags&unix.O_CREAT == 0 {
		return ""
	}
	call, err := i.readSystemCall(threadID)
	argumentNumber := cmp.Or(createdPathNumbers[call.number], legacyCreatedPathNumbers[call.number])
	if err != nil || argumentNumber == 0 {
		return ""
	}
	return readPath(threadID, call.arguments[argumentNumber-1])
}
