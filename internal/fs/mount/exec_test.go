package mount_test

import (
	"fmt"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The subprocess must submit on its main thread, whose ID survives execve.
const execProgram = `
import ctypes, os, struct, sys
libc, context, data = ctypes.CDLL(None), ctypes.c_ulong(0), ctypes.create_string_buffer(b"new", 3)
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_DIRECT)
os.set_inheritable(descriptor, True)
request = ctypes.create_string_buffer(struct.pack("QIIHhIQQqQII", 0, 0, 0, 1, 0, descriptor, ctypes.addressof(data), 3, 0, 0, 0, 0))
assert libc.syscall(int(sys.argv[2]), 1, ctypes.byref(context)) == 0
assert libc.syscall(int(sys.argv[3]), context, ctypes.c_long(1), ctypes.byref(ctypes.c_void_p(ctypes.addressof(request)))) == 1
os.execv("/bin/true", ["true"])
`

func TestExecWithOutstandingWriteReturns(t *testing.T) {
	file := startOutcomeFile(t)
	file.appendRemotely(t, "old bytes")
	command := exec.Command("python3", "-c", execProgram, file.path, fmt.Sprint(unix.SYS_IO_SETUP), fmt.Sprint(unix.SYS_IO_SUBMIT))
	results := make(chan error, 1)
	go func() { results <- command.Run() }()
	require.Eventually(t, func() bool { return len(results) > 0 }, bodyTimeout/2, time.Millisecond, "the program has exited")
	require.NoError(t, <-results)
	file.requireContent(t, []byte("new bytes"))
}
