package caller

import (
	"bytes"
	"slices"

	"golang.org/x/sys/unix"
)

// exitingFlag is PF_EXITING.
const exitingFlag = 0x4

// MayBeSettingDescriptionLock reports whether the record lock that a thread is requesting may be an OFD lock.
func (i *Inspector) MayBeSettingDescriptionLock(threadID uint32) bool {
	call, err := i.readSystemCall(threadID)
	return err != nil || uint32(call.arguments[1]) == unix.F_OFD_SETLK || uint32(call.arguments[1]) == unix.F_OFD_SETLKW
}

// closingCalls can close descriptors, whose last references the kernel drops at the end of the call.
var closingCalls = []int64{unix.SYS_CLOSE, unix.SYS_CLOSE_RANGE, systemCallDup2, unix.SYS_DUP3, unix.SYS_EXECVE, unix.SYS_EXECVEAT}

// WatchClose takes a thread that has sent a FLUSH. The result reports whether its call or its exit has ended: the thread
// is gone or not inspectable, is blocked elsewhere, or has run for too long. The result waits while the thread closes
// a file in execve, so no reply to a FLUSH may wait for it.
func WatchClose(threadID uint32) (hasEnded func() bool) {
	hasRun := watchRunningTime(threadID)
	return func() bool {
		if readTaskFlags(threadID)&exitingFlag != 0 {
			status, err := readFile(threadFile{threadID, "status"})
			return err != nil || bytes.Contains(status, []byte("\nState:\tZ"))
		}
		content, err := readFile(threadFile{threadID, "syscall"})
		if err == nil && bytes.HasPrefix(content, []byte("running")) {
			return hasRun()
		}
		call, err := parseSystemCall(content)
		return err != nil || !slices.Contains(closingCalls, call.number)
	}
}

// watchRunningTime returns a function that reports whether threadID has run for longer than the rest of a call takes.
func watchRunningTime(threadID uint32) (hasRun func() bool) {
	var lastTickCount, increaseCount int64
	return func() bool {
		// One increase of any size can be a pause of the virtual processor.
		if tickCount, err := readTickCount(threadID); err == nil && tickCount > lastTickCount {
			lastTickCount, increaseCount = tickCount, increaseCount+1
		}
		return increaseCount > runningTickCount
	}
}
