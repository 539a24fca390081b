package caller

import "regexp"

// pageWaitPattern matches the kernel functions in which a thread waits for the lock of a page.
var pageWaitPattern = regexp.MustCompile(`folio_wait_bit|folio_lock|wait_on_page_bit|lock_page`)

// IsBlockedIn reports whether threadID is blocked in the system call callNumber.
func IsBlockedIn(threadID uint32, callNumber int64) bool {
	call, err := parseSystemCall([]byte(ReadBlockedCall(threadID)))
	return err == nil && call.number == callNumber
}

// IsWaitingForPage reports whether threadID has entered the system call callNumber, and waits for the lock of a page.
func IsWaitingForPage(threadID uint32, callNumber int64) bool {
	if !IsBlockedIn(threadID, callNumber) {
		return false
	}
	function, _ := readFile(threadFile{threadID, "wchan"})
	return pageWaitPattern.Match(function)
}
