package caller

import (
	"bytes"
	"os"

	"golang.org/x/sys/unix"
)

// GetChangedPaths returns the paths that a thread may be about to create or rename.
// Another thread can change them at any time, so they are only hints.
func (i *Inspector) GetChangedPaths(threadID uint32) []string {
	call, err := i.readSystemCall(threadID)
	if err != nil {
		return nil
	}
	arguments := call.arguments
	switch {
	case call.number == systemCallOpen && arguments[1]&unix.O_CREAT != 0:
		return []string{readPath(threadID, arguments[0])}
	case call.number == unix.SYS_OPENAT && arguments[2]&unix.O_CREAT != 0:
		return []string{readPath(threadID, arguments[1])}
	case call.number == systemCallRename:
		return []string{readPath(threadID, arguments[0]), readPath(threadID, arguments[1])}
	case call.number == unix.SYS_RENAMEAT || call.number == unix.SYS_RENAMEAT2:
		return []string{readPath(threadID, arguments[1]), readPath(threadID, arguments[3])}
	}
	return nil
}

// IsCallKnown reports whether GetChangedPaths would recognize a rename of the thread.
func (i *Inspector) IsCallKnown(threadID uint32) bool {
	call, err := i.readSystemCall(threadID)
	return err == nil && !call.isWorker && !call.isNumberUncertain
}

// readPath returns the string at address in the memory of a thread, or "" if it is unreadable or too long for a path.
func readPath(threadID uint32, address uint64) string {
	var buffer [512]byte
	for prefix := ""; len(prefix) < unix.PathMax; {
		// The page after the end of the string need not be mapped.
		start, pageLength := address+uint64(len(prefix)), uint64(os.Getpagesize())
		chunk := buffer[:min(len(buffer), int(pageLength-start%pageLength))]
		if readMemory(threadID, start, chunk) != nil {
			break
		}
		chunk, _, isTerminated := bytes.Cut(chunk, []byte{0})
		if prefix += string(chunk); isTerminated {
			return prefix
		}
	}
	return ""
}
