package mount_test

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/verify/knownbug"
)

func build32BitProgram(t *testing.T, name string) (programPath string) {
	programPath = filepath.Join(t.TempDir(), name)
	build := exec.Command("go", "build", "-o", programPath, "./testdata/"+name)
	build.Env = append(os.Environ(), "GOARCH=386", "CGO_ENABLED=0")
	output, err := build.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return programPath
}

func requireGoToolchain(t *testing.T) {
	if _, err := exec.LookPath("go"); err != nil {
		t.Skip("needs the Go toolchain")
	}
}

func TestStatOf32BitProgramIsCurrent(t *testing.T) {
	requireGoToolchain(t)
	runOnMounts(t, func(mounts mountPair) {
		programPath := build32BitProgram(t, "stat32")
		localPath, remotePath := mounts.getPaths("directory")
		require.NoError(t, os.Mkdir(localPath, 0o755))
		for index := range 5 {
			require.NoError(t, os.Mkdir(fmt.Sprint(remotePath, "/", index), 0o755))
			linkCount, err := exec.Command(programPath, localPath).Output()
			require.NoError(t, err)
			require.Equal(t, fmt.Sprint(3+index), string(linkCount))
		}
	})
}

func TestCallOf32BitProgramIsInspected(t *testing.T) {
	requireGoToolchain(t)
	mounts := runOnMounts(t, func(mounts mountPair) {
		programPath := build32BitProgram(t, "append32")
		localPath, remotePath := mounts.getPaths("file")
		file, err := os.OpenFile(localPath, os.O_WRONLY|os.O_CREATE, 0o644)
		require.NoError(t, err)
		defer file.Close()
		writeFile(t, remotePath, []byte("remote"))
		data := generateBytes(3 * mebibyte)
		command := exec.Command(programPath)
		command.Stdin, command.ExtraFiles = bytes.NewReader(data), []*os.File{file}
		require.NoError(t, command.Run())
		requireContent(t, remotePath, append([]byte("remote"), data...))
	})
	for _, started := range mounts {
		require.Zero(t, started.GetUninspectedRequestCount())
	}
}

func TestDeadlockOf32BitProgramsIsDetected(t *testing.T) {
	requireGoToolchain(t)
	runOnMounts(t, func(mounts mountPair) {
		programPath, results := build32BitProgram(t, "lock32"), make(chan string, len(mounts))
		var inputs []io.Closer
		for index, arguments := range [][]string{nil, {"reverse"}} {
			file, err := os.OpenFile(mounts[index]+"/file", os.O_RDWR|os.O_CREATE, 0o644)
			require.NoError(t, err)
			command := exec.CommandContext(t.Context(), programPath, arguments...)
			command.ExtraFiles = []*os.File{file}
			input, err := command.StdinPipe()
			require.NoError(t, err)
			output, err := command.StdoutPipe()
			require.NoError(t, err)
			require.NoError(t, command.Start())
			t.Cleanup(func() { _, _ = command.Wait(), file.Close() })
			lines := bufio.NewScanner(output)
			require.True(t, lines.Scan())
			inputs = append(inputs, input)
			go func() {
				lines.Scan()
				results <- lines.Text()
			}()
		}
		for _, input := range inputs {
			require.NoError(t, input.Close())
		}
		waitUntil(t, "both waits have ended", func() bool { return len(results) == len(mounts) })
		require.ElementsMatch(t, []string{unix.EDEADLK.Error(), "<nil>"}, []string{<-results, <-results})
	})
}

func Test32BitProgramNeverReachesFormerParent(t *testing.T) {
	requireGoToolchain(t)
	runOnMounts(t, func(mounts mountPair) {
		programPath := build32BitProgram(t, "ascend32")
		_, moved := openMovedDirectory(t, mounts, "parent")
		descriptor, err := unix.FcntlInt(uintptr(moved), unix.F_DUPFD_CLOEXEC, 0)
		require.NoError(t, err)
		directory := os.NewFile(uintptr(descriptor), "moved")
		defer directory.Close()
		for _, step := range [][2]string{{"../sibling", unix.ESTALE.Error()}, {"child", "<nil>"}} {
			command := exec.Command(programPath, step[0])
			command.ExtraFiles = []*os.File{directory}
			output, err := command.Output()
			require.NoError(t, err)
			require.Equal(t, step[1], string(output))
		}
		require.DirExists(t, mounts[1]+"/parent/sibling")
	})
}

// start32BitCaller returns a function that makes a call of testdata/call32. It must precede the mounts of this process, with which a fork can deadlock.
func start32BitCaller(t *testing.T) (runCall func(name, path string) error) {
	requireGoToolchain(t)
	requireFUSE(t)
	command := exec.Command(build32BitProgram(t, "call32"))
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _, _ = input.Close(), command.Wait() })
	return func(name, path string) error {
		var errno unix.Errno
		assert.NoError(t, errors.Join(getError(fmt.Fprintln(input, name, path)), getError(fmt.Fscanln(output, &errno))))
		if errno == 0 {
			return nil
		}
		return errno
	}
}

// T422
func TestAccessOf32BitProgramDeniesWritesToImmutableInodes(t *testing.T) {
	requireKernelStacks(t)
	runCall := start32BitCaller(t)
	directory, _ := startMountPair(t).getPaths("directory")
	require.NoError(t, os.Mkdir(directory, 0o755))
	writeFile(t, directory+"/writable", nil)
	require.NoError(t, setImmutableFlag(openFile(t, directory+"/immutable", unix.O_RDONLY|unix.O_CREAT)))
	require.NoError(t, setImmutableFlag(openFile(t, directory, unix.O_RDONLY)))
	for _, name := range []string{"access", "faccessat"} {
		assert.ErrorIs(t, runCall(name, directory), unix.EPERM, name)
		assert.ErrorIs(t, runCall(name, directory+"/immutable"), unix.EPERM, name)
		assert.NoError(t, runCall(name, directory+"/writable"), name)
	}
}

func TestStatWithoutLargeFileSupportSucceeds(t *testing.T) {
	runCall := start32BitCaller(t)
	path, _ := startMountPair(t).getPaths("file")
	writeFile(t, path, nil)
	require.NoError(t, runCall("stat", "/dev/null"))
	knownbug.ExpectFailure(t, "T473", func() error { return runCall("stat", path) })
}

func TestOpenWithoutLargeFileFlagSucceedsInLastPageBelowLimit(t *testing.T) {
	requireWritableMappings(t)
	runCall := start32BitCaller(t)
	path, _ := startMountPair(t).getPaths("file")
	writeFile(t, path, nil)
	require.NoError(t, runCall("open", path))
	require.NoError(t, os.Truncate(path, math.MaxInt32))
	knownbug.ExpectFailure(t, "T237", func() error { return runCall("open", path) })
}

func Test32BitProgramUsesMovedDirectoryWhileFormerParentIsLocked(t *testing.T) {
	runCall := start32BitCaller(t)
	mounts, filter := startSidecarPair(t)
	_, moved := openMovedDirectory(t, mounts, "parent")
	childPath, results := fmt.Sprintf("/proc/%d/fd/%d/child", os.Getpid(), moved), make(chan error, 1)
	filter.beforeChange.Store(new(func() { results <- runCall("access", childPath) }))
	require.NoError(t, unix.Mkdir(mounts[0]+"/parent/new", 0o755))
	require.Len(t, results, 1)
	require.NoError(t, runCall("access", childPath))
	knownbug.ExpectFailure(t, "T234", func() error { return <-results })
}
