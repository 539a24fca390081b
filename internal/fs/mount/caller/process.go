package caller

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
