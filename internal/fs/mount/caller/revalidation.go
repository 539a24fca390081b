package caller

import (
	"bytes"
	"errors"
	"slices"

	"golang.org/x/sys/unix"
)

// revalidationFunction sends the LOOKUP of a cached entry, and applies its reply.
const revalidationFunction = "fuse_dentry_revalidate"

// IsRevalidating reports whether the LOOKUP request of threadID is known to check an entry that the kernel has cached.
// The request equals a first lookup, so this reads the kernel's stack, which needs CAP_SYS_ADMIN.
func (i *Inspector) IsRevalidating(threadID uint32) bool {
	return bytes.Contains(i.readStack(threadID, revalidationFunction, "fuse_lookup"), []byte(revalidationFunction))
}

// readStack returns the kernel's stack of threadID, which waits for a reply in one of functionNames, or nil.
func (i *Inspector) readStack(threadID uint32, functionNames ...string) []byte {
	// A signal can wake the thread for an instant, in which it shows no stack.
	const maxReadCount = 3
	for range maxReadCount {
		if _, err := i.readSystemCall(threadID); err != nil {
			return nil
		}
		stack, err := readFile(threadFile{threadID, "stack"})
		if err != nil {
			return nil
		} else if slices.ContainsFunc(functionNames, func(name string) bool { return bytes.Contains(stack, []byte(name)) }) {
			return stack
		}
	}
	return nil
}

// WatchRevalidation takes a thread for which IsRevalidating has held. The result reports whether that
// revalidation is certain to have ended: the thread has exited, is blocked elsewhere, or has run for too long.
func WatchRevalidation(threadID uint32) (hasEnded func() bool) {
	hasRun := watchRunningTime(threadID)
	return func() bool {
		_, err := unix.Getpgid(int(threadID))
		return errors.Is(err, unix.ESRCH) || isBlockedOutsideRevalidation(threadID) || hasRun()
	}
}

// isBlockedOutsideRevalidation trusts the stack only if the thread has not run while the stack was read.
func isBlockedOutsideRevalidation(threadID uint32) bool {
	switchCount, err := readSwitchCount(threadID)
	if err != nil || !isBlocked(threadID) {
		return false
	}
	stack, err := readFile(threadFile{threadID, "stack"})
	if err != nil || bytes.Contains(stack, []byte(revalidationFunction)) || !isBlocked(threadID) {
		return false
	}
	laterSwitchCount, err := readSwitchCount(threadID)
	return err == nil && laterSwitchCount == switchCount
}

func isBlocked(threadID uint32) bool {
	content, err := readFile(threadFile{threadID, "syscall"})
	return err == nil && !bytes.HasPrefix(content, []byte("running"))
}

// readSwitchCount returns how often the thread has blocked.
func readSwitchCount(threadID uint32) (int64, error) {
	status, err := readFile(threadFile{threadID, "status"})
	if err != nil {
		return 0, err
	}
	return findNumber(status, "voluntary_ctxt_switches:")
}
