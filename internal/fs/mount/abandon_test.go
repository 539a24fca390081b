package mount_test

import (
	"bufio"
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// killedProgram runs its second argument, and after a line of input repeats its third.
const killedProgram = `
import fcntl, os, sys
path = sys.argv[1]
descriptor = os.open(path, os.O_RDWR)
exec(sys.argv[2])
print(flush=True)
input()
while True:
    exec(sys.argv[3])
`

func TestKilledWriterExitsDuringAnOutage(t *testing.T) {
	const length = 3 * mebibyte
	const write = "os.pwrite(descriptor, b'n' * (3 << 20), 0)"
	requireFUSE(t)
	t.Parallel()
	for name, test := range map[string]struct{ preparation, call string }{
		"write":             {"", write},
		"delegated write":   {"for _ in range(100): os.write(descriptor, b'o' * 4096)", "os.write(descriptor, b'o' * 4096)"},
		"append":            {"", "os.pwritev(descriptor, [b'o'], 0, os.RWF_APPEND)"},
		"write with a lock": {"fcntl.lockf(descriptor, fcntl.LOCK_EX)", write},
		"commit":            {"fcntl.ioctl(descriptor, 0x4E80); " + write, "fcntl.ioctl(descriptor, 0x4E81)"},
		"ftruncate":         {"", "os.ftruncate(descriptor, 3 << 20)"},
		"fallocate":         {"", "os.posix_fallocate(descriptor, 0, 1)"},
		"mkdir":             {"", "os.mkdir(path + '-directory')"},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := testcluster.Start(t, testcluster.Config{NodeCount: 3, ConfigureClient: func(config *kvclient.Config) { config.Timeout = 10 * time.Minute }})
			client, mountPoint := cluster.StartClient(), createMountPoint(t)
			path := mountPoint + "/file"
			startMount(t, openFileSystemOn(t, client), mountPoint)
			writeFile(t, path, bytes.Repeat([]byte("o"), length))

			command := exec.Command("python3", "-c", killedProgram, path, test.preparation, test.call)
			command.Stderr = os.Stderr
			input, err := command.StdinPipe()
			require.NoError(t, err)
			output, err := command.StdoutPipe()
			require.NoError(t, err)
			require.NoError(t, command.Start())
			defer cluster.Heal()
			require.True(t, bufio.NewScanner(output).Scan())
			cluster.Network.Isolate(client.Name)
			require.NoError(t, getError(input.Write([]byte("\n"))))
			waitUntil(t, "the call is blocked", func() bool { return staysInOneRequest(command.Process.Pid) })

			require.NoError(t, command.Process.Kill())
			exits := make(chan error, 1)
			go func() { exits <- command.Wait() }()
			waitUntil(t, "the process has exited", func() bool { return len(exits) > 0 })
			require.ErrorContains(t, <-exits, "killed")

			// The change of the killed process is whole or absent, and precedes a later one.
			cluster.Heal()
			writeAt(t, openFile(t, path, unix.O_WRONLY), []byte("later"), 0)
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			rest, hasLaterWrite := bytes.CutPrefix(content, []byte("later"))
			require.True(t, hasLaterWrite && isUniform(rest) && len(content) >= length)
		})
	}
}

// staysInOneRequest reports whether a process sleeps in FUSE without a context switch for longer than a cached reply takes.
func staysInOneRequest(processID int) bool {
	readState := func() string {
		function, _ := os.ReadFile(fmt.Sprintf("/proc/%d/wchan", processID))
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", processID))
		_, switchCounts, _ := bytes.Cut(status, []byte("voluntary_ctxt_switches"))
		return string(function) + string(switchCounts)
	}
	state := readState()
	<-time.After(100 * time.Millisecond)
	return state == readState() && regexp.MustCompile("request_wait_answer|fuse_").MatchString(state)
}
