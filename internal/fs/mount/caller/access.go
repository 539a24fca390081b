package caller

import (
	"bytes"

	"golang.org/x/sys/unix"
)

// checkingCall describes a system call whose result is the permission check of its target.
type checkingCall struct {
	// functionName is part of the name of a function on its kernel stack.
	functionName string
	// modeIndex is the index of the argument with the mode of access(2), or -1 if the mode is X_OK.
	modeIndex int
}

var (
	accessCall    = checkingCall{"faccessat", 1}
	accessAtCall  = checkingCall{"faccessat", 2}
	chdirCall     = checkingCall{"chdir", -1}
	checkingCalls = map[int64]checkingCall{
		systemCallAccess: accessCall, unix.SYS_FACCESSAT: accessAtCall, unix.SYS_FACCESSAT2: accessAtCall, unix.SYS_CHDIR: chdirCall, unix.SYS_FCHDIR: chdirCall,
	}
)

// AccessCheck is a call of access(2) or chdir(2) in which a thread may be blocked. The zero value is no such call.
type AccessCheck struct {
	// Mode has the requested bits of R_OK, W_OK and X_OK.
	Mode              uint32
	threadID          uint32
	functionName      string
	isNumberUncertain bool
}

// FindAccessCheck returns the AccessCheck of threadID, which IsDecidedByRequest must confirm.
func (i *Inspector) FindAccessCheck(threadID uint32) AccessCheck {
	call, err := i.readSystemCall(threadID)
	kind, isFound := checkingCalls[call.number]
	if !isFound && call.isNumberUncertain {
		kind, isFound = compatCheckingCalls[call.number]
	}
	if err != nil || !isFound {
		return AccessCheck{}
	}
	check := AccessCheck{Mode: unix.X_OK, threadID: threadID, functionName: kind.functionName, isNumberUncertain: call.isNumberUncertain}
	if kind.modeIndex >= 0 {
		check.Mode = uint32(call.arguments[kind.modeIndex]) & (unix.R_OK | unix.W_OK | unix.X_OK)
	}
	return check
}

// IsDecidedByRequest reports whether the thread's GETATTR is certain to be that of the target of check.
// The search of a directory in that call's path sends an equal request, so this reads the kernel's stack.
func (i *Inspector) IsDecidedByRequest(check AccessCheck) bool {
	stack := i.readStack(check.threadID, check.functionName)
	// overlayfs can check another mode than that of the call.
	return stack != nil && !bytes.Contains(stack, []byte("lookup")) && !bytes.Contains(stack, []byte("ovl_"))
}

// IsCheckingWriteAccess reports whether the GETATTR of threadID is certain to decide a call of access(2) with W_OK.
func (i *Inspector) IsCheckingWriteAccess(threadID uint32, isDirectory bool) bool {
	check := i.FindAccessCheck(threadID)
	return check.Mode&unix.W_OK != 0 && (!isDirectory && !check.isNumberUncertain || i.IsDecidedByRequest(check))
}
