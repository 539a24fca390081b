package caller

import (
	"bytes"
	"strconv"

	"golang.org/x/sys/unix"
)

// survivableSignals is the mask of the signals whose default action does not end a process.
const survivableSignals uint64 = 1<<(unix.SIGCHLD-1) | 1<<(unix.SIGCONT-1) | 1<<(unix.SIGURG-1) | 1<<(unix.SIGWINCH-1) |
	1<<(unix.SIGSTOP-1) | 1<<(unix.SIGTSTP-1) | 1<<(unix.SIGTTIN-1) | 1<<(unix.SIGTTOU-1)

// HasFatalSignal reports whether a pending signal will end threadID once its system call returns.
// It is false for a thread that cannot be inspected.
func HasFatalSignal(threadID uint32) bool {
	status, _ := readFile(threadFile{threadID, "status"})
	pending := findSignalMask(status, "SigPnd:") | findSignalMask(status, "ShdPnd:")
	harmless := findSignalMask(status, "SigBlk:") | findSignalMask(status, "SigIgn:") | findSignalMask(status, "SigCgt:") | survivableSignals
	return pending&^harmless != 0
}

// IsBeingKilled reports whether threadID will never see the result of its system call (fatal_signal_pending in
// the kernel). After HasFatalSignal alone, a debugger or a new handler can still let the thread continue.
func IsBeingKilled(threadID uint32) bool {
	status, _ := readFile(threadFile{threadID, "status"})
	return findSignalMask(status, "SigPnd:")&(1<<(unix.SIGKILL-1)) != 0
}

// IsExitingBySignal reports whether threadID has taken a fatal signal, and is closing its files. It waits while that thread is in execve.
func IsExitingBySignal(threadID uint32) bool {
	const exitFlags = 0x4 | 0x400 // PF_EXITING and PF_SIGNALED
	return readTaskFlags(threadID)&exitFlags == exitFlags
}

func isDumpingCore(threadID uint32) bool {
	status, _ := readFile(threadFile{threadID, "status"})
	isDumping, _ := findNumber(status, "CoreDumping:")
	return isDumping == 1
}

func findSignalMask(status []byte, label string) uint64 {
	mask, _ := strconv.ParseUint(string(bytes.Join(findFields(status, label), nil)), 16, 64)
	return mask
}
