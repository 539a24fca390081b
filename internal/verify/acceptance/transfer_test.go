package acceptance

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestCopyTransfersFilesInBothDirections(t *testing.T) { runWithBothForms(t, 1, checkTransfers) }

func checkTransfers(t *testing.T, c *cluster, root string) {
	inputDirectory, outputDirectory := t.TempDir(), t.TempDir()
	inputPath, outputPath := filepath.Join(inputDirectory, "a file"), filepath.Join(outputDirectory, "a file")
	require.NoError(t, os.Mkdir(c.getMountPath(0, "results"), 0o755))
	require.NoError(t, os.WriteFile(inputPath, nil, 0o700))
	for _, size := range []int{37*mebibyte + 5, 100, 0} {
		content := generateBytes(size)
		writeFile(t, inputPath, content)
		c.runClient("cp", inputPath, root+"/results")
		assertContent(t, content, c.getMountPath(0, "results/a file"))
		c.runClient("cp", root+"/results/a file", root+"/copy")
		c.runClient("cp", root+"/copy", outputPath)
		assertContent(t, content, outputPath)
		assert.True(t, string(content) == c.runClient("cp", root+"/copy", "/proc/self/fd/1"), "copy to a pipe")
	}
	info, err := os.Stat(outputPath)
	require.NoError(t, err)
	assert.EqualValues(t, 0o700, info.Mode())

	for expectedMessage, arguments := range map[string][]string{
		"/absent: no such file":            {root + "/absent", outputDirectory},
		"/absent/file: no such file":       {inputPath, root + "/absent/file"},
		"/new/: no such file":              {inputPath, root + "/new/"},
		"/copy/file: not a directory":      {inputPath, root + "/copy/file"},
		root + "/results is a directory":   {root + "/results", outputDirectory},
		inputDirectory + " is a directory": {inputDirectory, root + "/"},
	} {
		assertFailure(t, c.newClientCommand(nil, "cp", arguments[0], arguments[1]), expectedMessage)
	}
	entries, err := os.ReadDir(outputDirectory)
	require.NoError(t, err)
	assert.Len(t, entries, 1)
}

func TestCopyShowsProgressOnlyOnTerminal(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	output, err := c.newClientCommand(nil, "cp", binaryPath, "nereid:/").CombinedOutput()
	require.NoError(t, err)
	assert.Empty(t, output)

	controller, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	require.NoError(t, err)
	defer controller.Close()
	require.NoError(t, unix.IoctlSetPointerInt(int(controller.Fd()), unix.TIOCSPTLCK, 0))
	terminalIndex, err := unix.IoctlGetUint32(int(controller.Fd()), unix.TIOCGPTN)
	require.NoError(t, err)
	terminal, err := os.OpenFile(fmt.Sprint("/dev/pts/", terminalIndex), os.O_WRONLY|unix.O_NOCTTY, 0)
	require.NoError(t, err)
	command := c.newClientCommand(nil, "cp", "nereid:/nereid", t.TempDir())
	command.Stderr = terminal
	require.NoError(t, command.Start())
	require.NoError(t, terminal.Close())
	output, _ = io.ReadAll(controller) // ends with EIO when the command exits
	require.NoError(t, command.Wait())
	assert.Contains(t, string(output), "100%")
}

func TestWriteCreatesAndPatchesFile(t *testing.T) { runWithBothForms(t, 1, checkCreationAndPatches) }

func checkCreationAndPatches(t *testing.T, c *cluster, root string) {
	expected := make([]byte, 30*mebibyte)
	for _, span := range []struct{ offset, length int }{{10 * mebibyte, 20 * mebibyte}, {12345, 17 * mebibyte}, {7, 3}, {0, 0}} {
		data := generateBytes(span.length)
		copy(expected[span.offset:], data)
		requireSuccess(t, c.newClientCommand(bytes.NewReader(data), "write", root+"/file", "--offset", strconv.Itoa(span.offset)))
		assertContent(t, expected, c.getMountPath(0, "file"))
	}
	c.runClient("write", root+"/empty")
	assertContent(t, nil, c.getMountPath(0, "empty"))
	assertFailure(t, c.newClientCommand(nil, "write", root+"/"), "is a directory")
	assertFailure(t, c.newClientCommand(nil, "write", root+"/absent/file"), "no such file")
	assertFailure(t, c.newClientCommand(strings.NewReader("x"), "write", root+"/file", "--offset", "4EiB"), "too large")
	c.runClient("write", "/bare") // A path outside every mount is in the cluster.
	assertContent(t, nil, c.getMountPath(0, "bare"))
}

// startWithInput starts command, and returns when it has consumed nearly all of data.
func startWithInput(t *testing.T, command *exec.Cmd, data []byte) io.WriteCloser {
	input, err := command.StdinPipe()
	require.NoError(t, err)
	command.Stderr = t.Output()
	require.NoError(t, command.Start())
	_, err = input.Write(data)
	require.NoError(t, err)
	return input
}

func killCommand(t *testing.T, command *exec.Cmd) {
	require.NoError(t, command.Process.Kill())
	_ = command.Wait() // it may have finished before the signal
}

func TestKilledWriterLeavesAllOldOrAllNewBytes(t *testing.T) {
	runWithBothForms(t, 1, checkKilledWriters)
}

func checkKilledWriters(t *testing.T, c *cluster, root string) {
	path := c.getMountPath(0, "file")
	oldContent := generateBytes(40 * mebibyte)
	writeFile(t, path, oldContent)

	for _, arguments := range [][]string{
		{"write", root + "/file"}, {"write", root + "/new"}, {"cp", "/proc/self/fd/0", root + "/file"}, {"cp", "/proc/self/fd/0", root + "/new"},
	} {
		command := c.newClientCommand(nil, arguments...)
		startWithInput(t, command, generateBytes(30*mebibyte))
		assertContent(t, oldContent, path)
		killCommand(t, command)
		assertContent(t, oldContent, path)
		assert.NoFileExists(t, c.getMountPath(0, "new"))
	}

	// After the end of the input, the kill races with the commit. Each further
	// listing, which is a few round trips, moves the kill later.
	for _, listingCount := range []int{0, 1, 3, 10, 30, 100} {
		newContent := generateBytes(len(oldContent) + mebibyte)
		command := c.newClientCommand(nil, "write", root+"/file")
		require.NoError(t, startWithInput(t, command, newContent).Close())
		for range listingCount {
			_, err := os.ReadDir(c.getMountPath(0, ""))
			require.NoError(t, err)
		}
		killCommand(t, command)
		// A commit that was sent before the kill can still land, so each read is checked by itself.
		actual := []byte(c.runClient("cp", "nereid:/file", "/proc/self/fd/1"))
		require.True(t, bytes.Equal(actual, oldContent) || bytes.Equal(actual, newContent), "mixed content after %d listings", listingCount)
		c.runClient("cp", "/dev/null", root+"/file")
		writeFile(t, path, oldContent)
	}
}

func TestWriteMemoryIsBelowInputSize(t *testing.T) {
	const memoryLimit, blockSize, blockCount = 512 * mebibyte, 10 * mebibyte, 60
	c := startCluster(t, 3, 1)
	command, block := c.newClientCommand(nil, "write", "/file"), generateBytes(blockSize)
	input := startWithInput(t, command, nil)
	for range blockCount {
		_, err := input.Write(block)
		require.NoError(t, err)
	}
	_, statusTail, _ := strings.Cut(string(readFile(t, fmt.Sprintf("/proc/%d/status", command.Process.Pid))), "VmHWM:")
	peakKibibytes, err := strconv.Atoi(strings.Fields(statusTail)[0])
	require.NoError(t, err)
	assert.Less(t, peakKibibytes<<10, memoryLimit)

	require.NoError(t, input.Close())
	require.NoError(t, command.Wait())
	info, err := os.Stat(c.getMountPath(0, "file"))
	require.NoError(t, err)
	assert.EqualValues(t, blockSize*blockCount, info.Size())
}

func TestSpaceReturnsAfterUnlinkTruncateAndAbandonedWrite(t *testing.T) {
	t.Parallel()
	const fileSize = 64 * mebibyte
	c := startCluster(t, 3, 2)
	initialBytes := c.getStatus().UsedBytes
	content := generateBytes(fileSize)
	for _, name := range []string{"unlinked", "truncated", "open"} {
		writeFile(t, c.getMountPath(0, name), content)
	}
	abandonedWrite := c.newClientCommand(nil, "write", "/truncated")
	startWithInput(t, abandonedWrite, content)
	waitUntil(t, "all replicas are counted", func() bool { return c.getStatus().UsedBytes >= initialBytes+11*fileSize })
	killCommand(t, abandonedWrite)

	openFile, err := os.Open(c.getMountPath(1, "open"))
	require.NoError(t, err)
	defer openFile.Close()
	require.NoError(t, os.Remove(c.getMountPath(0, "open")))
	require.NoError(t, os.Remove(c.getMountPath(0, "unlinked")))
	require.NoError(t, os.Truncate(c.getMountPath(0, "truncated"), 0))
	waitUntil(t, "only the open file uses space", func() bool { return c.getStatus().UsedBytes < initialBytes+4*fileSize })

	actual, err := io.ReadAll(openFile)
	require.NoError(t, err)
	assert.True(t, bytes.Equal(content, actual), "content of the unlinked file")
	require.NoError(t, openFile.Close())
	waitUntil(t, "the closed file's space has returned", func() bool { return c.getStatus().UsedBytes < initialBytes+fileSize })
}

func TestWaitReturnsWhenPathsExistAcrossNodeFailure(t *testing.T) {
	runWithBothForms(t, 1, checkWaitAcrossNodeFailure)
}

func checkWaitAcrossNodeFailure(t *testing.T, c *cluster, root string) {
	writeFile(t, c.getMountPath(0, "first"), nil)
	waiter := c.newClientCommand(nil, "wait", "/first", root+"/stage/second")
	waiter.Stderr = t.Output()
	require.NoError(t, waiter.Start())
	assertFailure(t, c.newClientCommand(nil, "wait", "/first", root+"/absent", "--timeout", "2s"), "--timeout 2s expired")

	c.control("kill-node", "0")
	require.NoError(t, os.Mkdir(c.getMountPath(0, "stage"), 0o755))
	writeFile(t, c.getMountPath(0, "stage/partial"), nil)
	assert.NotEqual(t, "Z", getProcessState(waiter.Process.Pid), "wait returned before the path existed")
	require.NoError(t, os.Rename(c.getMountPath(0, "stage/partial"), c.getMountPath(0, "stage/second")))
	assert.NoError(t, waiter.Wait())
}

func TestCopyNeverReplacesSymbolicLink(t *testing.T) {
	t.Parallel()
	c, directory := startCluster(t, 3, 0), t.TempDir()
	requireSuccess(t, c.newClientCommand(strings.NewReader("content"), "write", "/file"))
	outputLink, danglingLink := filepath.Join(directory, "stdout"), filepath.Join(directory, "dangling")
	require.NoError(t, os.Symlink("/proc/self/fd/1", outputLink))
	require.NoError(t, os.Symlink("absent", danglingLink))
	assertFailure(t, c.newClientCommand(nil, "cp", "nereid:/file", danglingLink), "is a symbolic link")

	output, err := os.Create(filepath.Join(directory, "output"))
	require.NoError(t, err)
	defer output.Close()
	for range 2 {
		command := c.newClientCommand(nil, "cp", "nereid:/file", outputLink)
		command.Stdout = output
		require.NoError(t, command.Run())
	}
	assertContent(t, []byte("contentcontent"), output.Name())
}
