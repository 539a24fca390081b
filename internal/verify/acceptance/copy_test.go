package acceptance

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// mountImage returns the mount point of an ext4 image. Its journal commits only on request.
func mountImage(t *testing.T, imagePath string) string {
	mountPoint := t.TempDir()
	if output, err := exec.Command("mount", "-o", "loop,commit=600", imagePath, mountPoint).CombinedOutput(); err != nil {
		t.Skipf("cannot mount a loop device: %v: %s", err, output)
	}
	t.Cleanup(func() { assert.NoError(t, syscall.Unmount(mountPoint, syscall.MNT_DETACH)) })
	return mountPoint
}

func TestLocalCopySurvivesPowerLoss(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	requireSuccess(t, c.newClientCommand(strings.NewReader("content"), "write", "/file"))
	for _, usesLink := range []bool{false, true} {
		imagePath, linkPath := filepath.Join(t.TempDir(), "image"), filepath.Join(t.TempDir(), "link")
		requireSuccess(t, exec.Command("/sbin/mkfs.ext4", "-q", imagePath, "16M"))
		destination := mountImage(t, imagePath)
		if usesLink {
			require.NoError(t, os.Symlink(filepath.Join(destination, "lost+found"), linkPath))
			destination = linkPath + "/../file"
		}
		c.runClient("cp", "nereid:/file", destination)
		writeFile(t, imagePath+".crashed", readFile(t, imagePath))
		assertContent(t, []byte("content"), filepath.Join(mountImage(t, imagePath+".crashed"), "file"))
	}
}

func TestCopyKeepsSpecialFilesAndDanglingLinksInCluster(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1)
	writeFile(t, c.getMountPath(0, "file"), []byte("content"))
	require.NoError(t, os.Mkdir(c.getMountPath(0, "directory"), 0o755))
	require.NoError(t, syscall.Mkfifo(c.getMountPath(0, "directory/file"), 0o644))
	require.NoError(t, os.Symlink("absent", c.getMountPath(0, "dangling")))
	assertFailure(t, c.newClientCommand(nil, "cp", c.getMountPath(0, "file"), c.getMountPath(0, "dangling")), "is a symbolic link")
	for destination, expectedMessage := range map[string]string{
		"directory/file": "a pipe", "directory": "a pipe", "dangling": "is a symbolic link",
	} {
		assertFailure(t, c.newClientCommand(nil, "cp", "nereid:/file", "nereid:/"+destination), expectedMessage)
	}
	info, err := os.Lstat(c.getMountPath(0, "directory/file"))
	require.NoError(t, err)
	assert.Equal(t, os.ModeNamedPipe, info.Mode().Type())
	assert.NoFileExists(t, c.getMountPath(0, "absent"))

	longPath := filepath.Join(t.TempDir(), strings.Repeat("n", 255))
	c.runClient("cp", "nereid:/file", longPath)
	assertContent(t, []byte("content"), longPath)
}

func TestHangupOfCopyLeavesNoTemporaryFile(t *testing.T) {
	t.Parallel()
	c, directory := startCluster(t, 3, 1), t.TempDir()
	writeFile(t, c.getMountPath(0, "file"), nil)
	require.NoError(t, os.Truncate(c.getMountPath(0, "file"), 2<<30))
	// The test itself may run under nohup.
	command := wrapCommand(t, c.newClientCommand(nil, "cp", "nereid:/file", directory), "env", "--default-signal=HUP")
	require.NoError(t, command.Start())
	listNames := func() []string {
		names, err := filepath.Glob(filepath.Join(directory, ".*"))
		require.NoError(t, err)
		return names
	}
	waitUntil(t, "the temporary file exists", func() bool { return len(listNames()) > 0 })
	require.NoError(t, command.Process.Signal(syscall.SIGHUP))
	assert.Error(t, command.Wait())
	assert.Empty(t, listNames())
}

func TestCopyWritesThroughInheritedDescriptor(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	requireSuccess(t, c.newClientCommand(strings.NewReader("content,"), "write", "/file"))
	logPath, linkPath := filepath.Join(t.TempDir(), "log"), filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink("/proc/self/fd/3", linkPath))
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	require.NoError(t, err)
	defer log.Close()
	for _, destination := range []string{"/dev/fd/3", "/proc/thread-self/fd/3", linkPath} {
		command := c.newClientCommand(nil, "cp", "nereid:/file", destination)
		command.ExtraFiles = []*os.File{log}
		requireSuccess(t, command)
	}
	_, err = log.WriteString("end")
	require.NoError(t, err)
	content, err := os.ReadFile(logPath)
	require.NoError(t, err)
	assert.Equal(t, "content,content,content,end", string(content))

	foreignPath := fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), log.Fd())
	requireSuccess(t, c.newClientCommand(nil, "cp", "nereid:/file", foreignPath))
	content, err = os.ReadFile(foreignPath)
	require.NoError(t, err)
	assert.Equal(t, "content,", string(content))
}
