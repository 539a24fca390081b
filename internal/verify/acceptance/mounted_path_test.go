package acceptance

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs/mount"
)

// mountUser runs commands as user 1000, without a configuration or a credential.
type mountUser struct {
	*cluster
	programPath string
}

func (u mountUser) newCommand(arguments ...string) *exec.Cmd {
	command := exec.CommandContext(newCommandContext(u.t), u.programPath, arguments...)
	command.Dir, command.Env = u.getMountPath(0, ""), []string{"NEREID_CONFIG=/absent"}
	command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 1000, Gid: 1000}}
	return command
}

func TestCommandsOnPathsInAMount(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2)
	user := mountUser{c, c.getPath("nereid")}
	runInDirectory(t, c.getPath(), fmt.Sprintf("chmod 755 .. . mnt; install %q nereid", binaryPath))
	require.NoError(t, os.Chmod(filepath.Dir(t.TempDir()), 0o755))
	user.checkWrites()
	user.checkWaits()

	runInDirectory(t, c.getMountPath(1, ""), "mkdir -m 700 private; mkfifo -m 666 pipe; ln -s cycle/name cycle; install -m 644 /dev/null foreign")
	for arguments, expectedMessage := range map[string]string{
		"write private/file": "permission denied", "write foreign": "permission denied", "wait private/file": "permission denied",
		"write absent/file": "no such file", "write absent/": "no such file", "write .": "is a directory", "write pipe": "no such device",
		"write cycle": "too many levels", "wait absent --timeout 50ms": "--timeout 50ms expired", "rm foreign": "not permitted",
	} {
		assertFailure(t, user.newCommand(strings.Fields(arguments)...), expectedMessage)
	}
	assertFailure(t, c.newClientCommand(nil, "rm", "-r", c.getMountPath(0, "")), "is a mount point")
	assertFailure(t, c.newClientCommand(nil, "rm", "-r", t.TempDir()), "be inside a mount")

	requireSuccess(t, user.newCommand("cp", "foreign", "copy"))
	requireSuccess(t, user.newCommand("cp", "-r", "copy", "second"))
	requireSuccess(t, user.newCommand("rm", "copy", "second"))
	assert.NoFileExists(t, c.getMountPath(1, "second"))

	c.runClient("snapshot", "create", "old")
	writeFile(t, c.getMountPath(1, "private/added"), nil)
	c.runClient("snapshot", "create", "new")
	assert.Equal(t, "added\n", c.runClient("snapshot", "diff", "old", "new", c.getMountPath(0, "private"), "--files", "changed"))
}

func (u mountUser) checkWrites() {
	t, content, otherPath := u.t, generateBytes(9<<20), u.getMountPath(1, "output")
	startWrite := func(data []byte, arguments ...string) (_ *exec.Cmd, closeInput func() error) {
		command := u.newCommand(append([]string{"write"}, arguments...)...)
		input, err := command.StdinPipe()
		require.NoError(t, err)
		command.Stderr = t.Output()
		require.NoError(t, command.Start())
		_, err = input.Write(data)
		require.NoError(t, err)
		return command, input.Close
	}
	first, closeFirst := startWrite(content[1:], "output", "--offset", "1")
	assert.NoFileExists(t, otherPath)
	second, closeSecond := startWrite(content[:1], u.getMountPath(0, "output"))
	require.NoError(t, errors.Join(closeSecond(), second.Wait(), closeFirst(), first.Wait()))
	assertContent(t, content, otherPath)
	assert.Equal(t, "1000\n", runInDirectory(t, u.getMountPath(1, ""), "stat -c %u output"))

	killed, _ := startWrite(generateBytes(len(content)), "output")
	require.NoError(t, killed.Process.Kill())
	require.Error(t, killed.Wait())
	assertContent(t, content, otherPath)
}

func (u mountUser) checkWaits() {
	t, command := u.t, u.newCommand("wait", "results/done")
	require.NoError(t, command.Start())
	waitUntil(t, "the command is blocked in its ioctl", func() bool {
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/syscall", command.Process.Pid))
		return slices.ContainsFunc(paths, func(path string) bool {
			call, _ := os.ReadFile(path)
			return bytes.Contains(call, fmt.Appendf(nil, "%#x", mount.IoctlWaitForEntry))
		})
	})
	runInDirectory(t, u.getMountPath(1, ""), "umask 022; mkdir results; touch results/done")
	require.NoError(t, command.Wait())
}
