package caller

import (
	"bytes"

	"golang.org/x/sys/unix"
)

// IsCheckingWriteAccess reports whether the GETATTR of threadID is certain to decide a call of access(2) with W_OK.
// The search of a directory in that call's path sends an equal request, so isDirectory needs the kernel's stack.
func (i *Inspector) IsCheckingWriteAccess(threadID uint32, isDirectory bool) bool {
	call, err := i.readSystemCall(threadID)
	if err != nil {
		return false
	}
	var mode uint64
	switch call.number {
	case systemCallAccess:
		mode = call.arguments[1]
	case unix.SYS_FACCESSAT, unix.SYS_FACCESSAT2:
		mode = call.arguments[2]
	}
	if mode&unix.W_OK == 0 || !isDirectory && !call.isNumberUncertain {
		return mode&unix.W_OK != 0
	}
	stack := i.readStack(threadID, "faccessat")
	return stack != nil && !bytes.Contains(stack, []byte("lookup"))
}
