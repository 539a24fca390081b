package caller

import (
	"math"
	"slices"

	"golang.org/x/sys/unix"
)

// nativeNumbers translates the i386 system calls that transfer or truncate. No x86-64 call with one of these numbers does.
var nativeNumbers = map[int64]int64{
	3: unix.SYS_READ, 4: unix.SYS_WRITE, 11: unix.SYS_EXECVE, 93: unix.SYS_FTRUNCATE, 145: unix.SYS_READV, 146: unix.SYS_WRITEV,
	180: unix.SYS_PREAD64, 181: unix.SYS_PWRITE64, 187: unix.SYS_SENDFILE, 194: unix.SYS_FTRUNCATE, 239: unix.SYS_SENDFILE,
	248: unix.SYS_IO_SUBMIT, 313: unix.SYS_SPLICE, 333: unix.SYS_PREADV, 334: unix.SYS_PWRITEV, 358: unix.SYS_EXECVEAT,
	377: unix.SYS_COPY_FILE_RANGE, 378: unix.SYS_PREADV2, 379: unix.SYS_PWRITEV2,
}

// compatCheckingCalls is checkingCalls for i386.
var compatCheckingCalls = map[int64]checkingCall{12: chdirCall, 33: accessCall, 133: chdirCall, 307: accessAtCall}

// translateCompatCall returns the native form of a 32-bit call, and any other call unchanged.
func translateCompatCall(call systemCall) systemCall {
	number, isCompat := nativeNumbers[call.number]
	if hasShortArguments := slices.Max(call.arguments[:]) <= math.MaxUint32; !isCompat || !hasShortArguments {
		call.isNumberUncertain = hasShortArguments
		return call
	}
	call.number, call.isCompat = number, true
	call.arguments[3] |= call.arguments[4] << 32 // These are the halves of an offset.
	return call
}
