package acceptance

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// runWithBothForms runs check on a cluster for each form of a path. root, followed by a slash, names the root of the filesystem in a command.
func runWithBothForms(t *testing.T, mountCount int, check func(t *testing.T, c *cluster, root string)) {
	t.Parallel()
	for _, form := range []string{"cluster", "mount"} {
		t.Run(form, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3, mountCount)
			check(t, c, map[string]string{"cluster": "nereid:", "mount": c.getMountPath(0, "")}[form])
		})
	}
}

// commandCheck gets two names of one absent path: argument, for commands, and mountedPath.
type commandCheck func(t *testing.T, c *cluster, localPath, argument, mountedPath string)

// runSubtests runs each check with its own directory of one cluster, and a local path that is absent.
func runSubtests(t *testing.T, started *cluster, checks map[string]commandCheck) {
	for name, check := range checks {
		t.Run(name, func(t *testing.T) {
			c := &cluster{t: t, directory: started.directory, driver: started.driver}
			check(t, c, filepath.Join(t.TempDir(), "tree"), "nereid:/"+name, c.getMountPath(0, name))
		})
	}
}

func TestCommandsBesideOtherUsers(t *testing.T) {
	t.Parallel()
	runSubtests(t, startCluster(t, 3, 2), map[string]commandCheck{
		"planted": checkPlantedDestinations, "foreign": checkForeignFileIsCopiedAgain, "nosymfollow": checkKernelResolvesSymlinks,
		"signals": checkSignalsRemoveTemporaryFile, "changing": checkChangingSourceInMount, "renamed": checkRenamedSourceInMount, "chroot": checkCopyWithoutProc,
		"submounts": checkRemovalCrossesNoMountPoint,
	})
}

// TestOutageOfAMountEndsACopy kills the mount, whose calls then fail without a timeout.
func TestOutageOfAMountEndsACopy(t *testing.T) {
	t.Parallel()
	c, sourcePath := startCluster(t, 3, 1), t.TempDir()
	// A lease blocks the open of each source file, until it ends.
	var leasedFiles []*os.File
	for _, name := range []string{"a", "b", "c"} {
		file, err := os.Create(sourcePath + "/" + name)
		require.NoError(t, err)
		defer file.Close()
		_, err = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
		require.NoError(t, err)
		leasedFiles = append(leasedFiles, file)
	}
	var output strings.Builder
	command := c.newClientCommand(nil, "cp", "-r", "--jobs", "1", sourcePath, c.getMountPath(0, "copy"))
	command.Stdout, command.Stderr = &output, &output
	require.NoError(t, command.Start())
	waitUntil(t, "the copy opens a file", func() bool {
		return slices.ContainsFunc(leasedFiles, func(file *os.File) bool {
			lease, _ := unix.FcntlInt(file.Fd(), unix.F_GETLEASE, 0)
			return lease != unix.F_WRLCK
		})
	})
	c.control("kill-mount", "0")
	for _, file := range leasedFiles {
		_, _ = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK) // The kernel ends a broken lease itself after 45 s.
	}
	require.Error(t, command.Wait())
	assert.Contains(t, output.String(), "0 skipped, 1 failed")
	assert.Contains(t, output.String(), "stopped at")
}

func listTemporaryFiles(t *testing.T, directory string) []string {
	paths, err := filepath.Glob(directory + "/.nereid-cp-*")
	require.NoError(t, err)
	return paths
}

// startBlockedCopy returns once a copy from a pipe of the mount has created its temporary file. It ends when input is closed.
func (c *cluster) startBlockedCopy(pipePath, destination string) (_ *exec.Cmd, input io.WriteCloser) {
	require.NoError(c.t, unix.Mkfifo(pipePath, 0o644))
	input, err := os.OpenFile(pipePath, os.O_RDWR, 0)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = input.Close() })
	command := wrapCommand(c.t, c.newClientCommand(nil, "cp", pipePath, destination), "env", "--default-signal")
	command.Stderr = c.t.Output()
	require.NoError(c.t, command.Start())
	waitUntil(c.t, "the temporary file exists", func() bool { return len(listTemporaryFiles(c.t, filepath.Dir(destination))) > 0 })
	return command, input
}

func checkPlantedDestinations(t *testing.T, c *cluster, localPath, _, mountedPath string) {
	for _, directory := range []string{localPath, mountedPath} {
		runInDirectory(t, directory, "echo tool > privileged; chmod 4755 privileged")
		for name, plant := range map[string]func(string, string) error{"symbolic": os.Symlink, "hard": os.Link} {
			command, input := c.startBlockedCopy(mountedPath+"-"+filepath.Base(directory)+name, directory+"/"+name)
			require.NoError(t, plant(directory+"/privileged", directory+"/"+name))
			require.NoError(t, input.Close())
			assert.Error(t, command.Wait())
			assertContent(t, []byte("tool\n"), directory+"/"+name)
			assert.Empty(t, listTemporaryFiles(t, directory))
		}
	}
	assertFailure(t, c.newClientCommand(nil, "cp", mountedPath+"/privileged", localPath+"/hard"), "must not get the set-ID mode")

	// A concurrent copy is no reason to fail. A file of a mount keeps its inode.
	for directory, expected := range map[string]string{localPath: "copied", mountedPath: "copied, appended"} {
		command, input := c.startBlockedCopy(mountedPath+"-"+filepath.Base(directory), directory+"/concurrent")
		appender, err := os.OpenFile(directory+"/concurrent", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
		require.NoError(t, err)
		defer appender.Close()
		require.NoError(t, errors.Join(getWriteError(appender, "earlier bytes"), getWriteError(input, "copied"), input.Close(), command.Wait()))
		require.NoError(t, getWriteError(appender, ", appended"))
		assertContent(t, []byte(expected), directory+"/concurrent")
		assert.Empty(t, listTemporaryFiles(t, directory))
	}
}

func getWriteError(output io.Writer, text string) error {
	_, err := io.WriteString(output, text)
	return err
}

func checkForeignFileIsCopiedAgain(t *testing.T, c *cluster, localPath, clusterPath, mountedPath string) {
	runInDirectory(t, mountedPath+"/source", "echo root > tool; touch -d @1 tool; chmod 4755 tool")
	for argument, path := range map[string]string{localPath: localPath, clusterPath + "/a": mountedPath + "/a", mountedPath + "/b": mountedPath + "/b"} {
		runInDirectory(t, path, "echo user > tool; touch -d @1 tool; chown 1000 tool")
		c.runClient("cp", "-r", clusterPath+"/source", argument)
		assertContent(t, []byte("root\n"), path+"/tool")
	}
}

// checkKernelResolvesSymlinks uses nosymfollow, because the kernel applies fs.protected_symlinks in the same place, and that is global.
func checkKernelResolvesSymlinks(t *testing.T, c *cluster, localPath, clusterPath, mountedPath string) {
	runInDirectory(t, mountedPath, "touch file")
	require.NoError(t, os.Mkdir(localPath, 0o755))
	require.NoError(t, unix.Mount("tmpfs", localPath, "tmpfs", unix.MS_NOSYMFOLLOW, ""))
	defer func() { assert.NoError(t, unix.Unmount(localPath, 0)) }()
	runInDirectory(t, localPath, "mkdir target; ln -s target link")
	assertFailure(t, c.newClientCommand(nil, "cp", "-r", clusterPath, localPath+"/link"), "too many levels")
	assertFailure(t, c.newClientCommand(nil, "cp", "-r", localPath+"/link", clusterPath), "too many levels")
	assert.NoFileExists(t, localPath+"/target/file")
}

func checkSignalsRemoveTemporaryFile(t *testing.T, c *cluster, localPath, _, mountedPath string) {
	for _, directory := range []string{localPath, mountedPath} {
		require.NoError(t, os.Mkdir(directory, 0o755))
		for _, signal := range []syscall.Signal{unix.SIGINT, unix.SIGTERM, unix.SIGHUP} {
			command, _ := c.startBlockedCopy(mountedPath+"-"+filepath.Base(directory)+signal.String(), directory+"/file")
			require.NoError(t, command.Process.Signal(signal))
			require.Error(t, command.Wait())
			assert.Equal(t, signal, command.ProcessState.Sys().(syscall.WaitStatus).Signal())
			require.Empty(t, runInDirectory(t, directory, "ls -A"))
		}
	}
}

// checkChangingSourceInMount stops the copy with a full pipe, and overwrites its source without a change of the size or the modification time.
func checkChangingSourceInMount(t *testing.T, c *cluster, _, clusterPath, mountedPath string) {
	otherPath := c.getMountPath(1, filepath.Base(mountedPath))
	for _, source := range []string{clusterPath, mountedPath} {
		runInDirectory(t, c.getMountPath(1, ""), "head -c 12M /dev/zero > changing; touch -d @1 changing")
		var standardError strings.Builder
		command := c.newClientCommand(nil, "cp", source, "/dev/stdout")
		command.Stderr = &standardError
		output, err := command.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, command.Start())
		_, err = output.Read(make([]byte, 1))
		require.NoError(t, err)
		writeFile(t, otherPath, generateBytes(12*mebibyte))
		runInDirectory(t, filepath.Dir(otherPath), "touch -d @1 changing")
		content, err := io.ReadAll(output)
		require.NoError(t, err)
		if err := command.Wait(); source == clusterPath {
			require.NoError(t, err, standardError.String())
			assert.Zero(t, len(strings.Trim(string(content), "\x00")))
		} else {
			require.Error(t, err)
			assert.Contains(t, standardError.String(), "changed during the copy")
		}
	}
}

func checkRenamedSourceInMount(t *testing.T, c *cluster, _, _, mountedPath string) {
	content := generateBytes(5 * mebibyte)
	writeFile(t, mountedPath, content)
	command := c.newClientCommand(nil, "cp", mountedPath, "/dev/stdout")
	command.Stderr = t.Output()
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	_, err = output.Read(make([]byte, 1))
	require.NoError(t, err)
	runInDirectory(t, c.getMountPath(1, ""), "echo next > renamed.partial; mv renamed.partial renamed")
	rest, err := io.ReadAll(output)
	require.NoError(t, errors.Join(err, command.Wait()))
	assert.True(t, slices.Equal(content[1:], rest))
}

func checkCopyWithoutProc(t *testing.T, c *cluster, localPath, clusterPath, mountedPath string) {
	writeFile(t, mountedPath, []byte("content"))
	requireSuccess(t, wrapCommand(t, c.newClientCommand(nil, "cp", clusterPath, localPath),
		"unshare", "--mount", "sh", "-ec", `mount -t tmpfs none /proc; exec "$@"`, "sh"))
	assertContent(t, []byte("content"), localPath)
}

func checkRemovalCrossesNoMountPoint(t *testing.T, c *cluster, localPath, _, mountedPath string) {
	runInDirectory(t, mountedPath, "mkdir -p run/a/local run/bound run/plain; touch run/plain/file run/a/file")
	for sourcePath, mountPoint := range map[string]string{localPath: mountedPath + "/run/a/local", mountedPath + "/kept": mountedPath + "/run/bound"} {
		runInDirectory(t, sourcePath, "touch file")
		require.NoError(t, unix.Mount(sourcePath, mountPoint, "", unix.MS_BIND, ""))
		defer func() { assert.NoError(t, unix.Unmount(mountPoint, unix.MNT_DETACH)) }()
	}
	assertFailure(t, c.newClientCommand(nil, "rm", "-r", mountedPath+"/run"), "is a mount point")
	assert.Equal(t, "./kept/file\n./run/a/local/file\n./run/bound/file\n", runInDirectory(t, mountedPath, "find . -type f | LC_ALL=C sort"))
	assert.NoDirExists(t, mountedPath+"/run/plain")
}
