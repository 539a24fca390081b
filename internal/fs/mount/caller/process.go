package caller

import "strings"

// FindProcessID returns the process of threadID, or 0 if that is unknown.
func FindProcessID(threadID uint32) uint32 {
	content, err := readFile(threadFile{threadID, "status"})
	if err != nil {
		return 0
	}
	processID, _ := findNumber(content, "Tgid:")
	return uint32(processID)
}

// IsInPageFault reports whether a blocked thread is outside any system call.
func (i *Inspector) IsInPageFault(threadID uint32) bool {
	call, err := i.readSystemCall(threadID)
	return err == nil && call.number == -1 && !call.isRingWorker
}

// ReadStartTime returns a value that differs for a later thread with threadID, or "" if the thread has exited.
func ReadStartTime(threadID uint32) string {
	const startTimeFieldNumber = 22
	content, _ := readFile(threadFile{threadID, "stat"})
	startTime, _, _ := strings.Cut(cutStatFields(content, startTimeFieldNumber), " ")
	return startTime
}
