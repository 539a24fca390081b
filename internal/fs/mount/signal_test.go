package mount_test

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount/caller"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func TestFatalSignalEndsBlockedRequest(t *testing.T) {
	requireFUSE(t)
	t.Parallel()
	for name, test := range map[string]struct {
		blockingCommand string
		signal          unix.Signal
	}{
		"lookup": {`test -e "$1/file"`, unix.SIGKILL},
		"read":   {`read line <&3`, unix.SIGTERM},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, mountPoint := testcluster.Start(t, testcluster.Config{}), createMountPoint(t)
			startMount(t, openFileSystem(t, cluster), mountPoint)
			script := `trap : USR1; echo >"$1/file"; exec 3<"$1/file"; while echo; do ` + test.blockingCommand + "; done"
			command := exec.Command("sh", "-c", script, "sh", mountPoint)
			output, input, err := os.Pipe()
			require.NoError(t, err)
			defer output.Close()
			command.Stdout = input
			require.NoError(t, command.Start())
			require.NoError(t, input.Close())
			defer func() { _, _ = command.Process.Kill(), command.Wait() }()
			defer cluster.Heal()

			// The shell prints a line for each call, until its leases have expired.
			lines := bufio.NewScanner(output)
			require.True(t, lines.Scan())
			cluster.Network.Isolate("client0")
			for output.SetReadDeadline(time.Now().Add(time.Second)) == nil && lines.Scan() {
				require.Empty(t, lines.Text())
			}
			require.ErrorIs(t, lines.Err(), os.ErrDeadlineExceeded)

			require.NoError(t, command.Process.Signal(unix.SIGUSR1))
			require.False(t, caller.HasFatalSignal(uint32(command.Process.Pid)))
			require.NoError(t, command.Process.Signal(test.signal))
			require.Eventually(t, func() bool {
				status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", command.Process.Pid))
				return strings.Contains(string(status), "zombie")
			}, kvclient.DefaultTimeout/2, time.Millisecond, "the process ends before its request times out")
		})
	}
}
