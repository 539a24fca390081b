package caller

import (
	"bytes"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"
)

// ListSplicingThreads returns the threads in the process of threadID that are blocked within a splice out of a file,
// and wait neither for a permission of fanotify nor for a page.
func ListSplicingThreads(threadID uint32, device, inode uint64) []uint32 {
	return slices.DeleteFunc(listNumericNames(fmt.Sprintf("/proc/%d/task", threadID)), func(threadID uint32) bool {
		call, err := parseSystemCall([]byte(ReadBlockedCall(threadID)))
		source := call.arguments[0]
		switch call = translateCompatCall(call); {
		case err == nil && call.number == unix.SYS_SENDFILE:
			source = call.arguments[1]
		case err != nil || call.number != unix.SYS_SPLICE && call.number != unix.SYS_COPY_FILE_RANGE:
			return true
		}
		function, _ := readFile(threadFile{threadID, "wchan"})
		return bytes.Contains(function, []byte("notify")) || bytes.HasPrefix(function, []byte("folio_wait")) ||
			verifyFile(Request{ThreadID: threadID, Device: device, Inode: inode}, int32(source)) != nil
	})
}
