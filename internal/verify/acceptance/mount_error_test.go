package acceptance

import (
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// wrapCommand makes command run through another program, which receives it after arguments.
func wrapCommand(t *testing.T, command *exec.Cmd, arguments ...string) *exec.Cmd {
	path, err := exec.LookPath(arguments[0])
	require.NoError(t, err)
	command.Path, command.Args = path, append(arguments, command.Args...)
	return command
}

func TestMountErrorsNameTheirRemedy(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("needs root, to create a mount namespace and drop capabilities")
	}
	d := deployCluster(t, "")
	d.joinMachine("worker", "worker")
	mountPoint, mount := d.startMount("worker")
	newMountCommand := func() *exec.Cmd { return d.newCommand("worker", "mount "+mountPoint, "") }
	assertFailure(t, newMountCommand(), "another process serves a Nereid mount on it")

	require.NoError(t, mount.command.Process.Kill())
	require.Error(t, mount.waitForExit())
	_, err := os.ReadDir(mountPoint)
	if errors.Is(err, syscall.ECONNABORTED) { // The call has raced with the guard's abort (T232), which the next one follows.
		_, err = os.ReadDir(mountPoint)
	}
	require.ErrorIs(t, err, syscall.ENOTCONN)
	_, mount = d.startMount("worker")
	_, err = os.ReadDir(mountPoint)
	assert.NoError(t, err)
	mount.stop(t)
	assert.Contains(t, mount.log.String(), "removing a stale mount")

	assertFailure(t, wrapCommand(t, newMountCommand(), "unshare", "--mount", "sh", "-c", `mount -t tmpfs none /dev && exec "$@"`, "sh"),
		"open /dev/fuse (load the fuse module; a container needs --device /dev/fuse)")
	assertFailure(t, wrapCommand(t, newMountCommand(), "setpriv", "--bounding-set=-sys_ptrace", "--inh-caps=-sys_ptrace"), "lacks CAP_SYS_PTRACE")
	assertFailure(t, wrapCommand(t, newMountCommand(), "setpriv", "--bounding-set=-sys_admin", "--inh-caps=-sys_admin"),
		"lacks CAP_SYS_ADMIN: run the mount as root")
}
