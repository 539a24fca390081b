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
		tasks, err := os.Open("/proc/" + strconv.FormatUint(uint64(processID), 10) + "/task")
		if err != nil {
			continue // The process has exited.
		}
		names, _ := tasks.Readdirnames(0)
		taskDirectory := int(tasks.Fd())
		for _, name := range names {
			if threadID, err := strconv.ParseUint(name, 10, 32); err == nil && isUninterruptible(taskDirectory, name) {
				threadIDs = append(threadIDs, uint32(threadID))
			}
		}
		_ = tasks.Close()
	}
	return threadIDs
}

// isUninterruptible reports whether the thread with name in taskDirectory is in state D.
// It runs for each thread of the machine, so it makes only three system calls.
func isUninterruptible(taskDirectory int, name string) bool {
	// Unlike stat, this file is readable while its thread closes a file in execve.
	descriptor, err := unix.Openat(taskDirectory, name+"/status", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	var status [512]byte // Only the name and the umask precede the state.
	_, err = unix.Read(descriptor, status[:])
	_ = unix.Close(descriptor)
	return err == nil && bytes.Contains(status[:], []byte("\nState:\tD"))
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
