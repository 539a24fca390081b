package caller

import (
	"bytes"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

// BlockedCall identifies a system call by its number, its arguments and its program counter. The zero value is unknown.
type BlockedCall string

// ReadBlockedCall returns the call in which threadID is blocked now. It waits while that thread is in execve.
func ReadBlockedCall(threadID uint32) BlockedCall {
	content, _ := readFile(threadFile{threadID, "syscall"})
	if call, err := parseSystemCall(content); err != nil || call.number < 0 {
		return ""
	}
	return BlockedCall(content)
}

// FindBlockedCall is ReadBlockedCall for a thread that has sent a request, and may have yet to block.
func (i *Inspector) FindBlockedCall(threadID uint32) BlockedCall {
	if _, err := i.readSystemCall(threadID); err != nil {
		return ""
	}
	return ReadBlockedCall(threadID)
}

// IsReadingXattr reports whether the call is a form of getxattr.
func (c BlockedCall) IsReadingXattr() bool {
	call, err := parseSystemCall([]byte(c))
	return err == nil && slices.Contains([]int64{unix.SYS_GETXATTR, unix.SYS_LGETXATTR, unix.SYS_FGETXATTR, unix.SYS_GETXATTRAT}, call.number)
}

// ListUninterruptibleThreads returns the threads of all processes that are in the state of a waiter for a kernel lock.
func ListUninterruptibleThreads() (threadIDs []uint32) {
	for _, processID := range listNumericNames("/proc") {
		for _, threadID := range listNumericNames("/proc/" + strconv.FormatUint(uint64(processID), 10) + "/task") {
			if IsUninterruptible(threadID) {
				threadIDs = append(threadIDs, threadID)
			}
		}
	}
	return threadIDs
}

// IsUninterruptible reports whether threadID is in that state.
func IsUninterruptible(threadID uint32) bool {
	// Unlike stat, this file is readable while its thread closes a file in execve.
	status, _ := readFile(threadFile{threadID, "status"})
	return bytes.Contains(status, []byte("\nState:\tD"))
}

func listNumericNames(path string) (numbers []uint32) {
	entries, _ := os.ReadDir(path) // The process may have exited.
	for _, entry := range entries {
		if number, err := strconv.ParseUint(entry.Name(), 10, 32); err == nil {
			numbers = append(numbers, uint32(number))
		}
	}
	return numbers
}
