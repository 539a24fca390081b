package acceptance

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/verify/clusterdriver"
)

const (
	mebibyte        = 1 << 20
	printedLogBytes = 4 << 10

	testTimeout      = 5 * time.Minute
	conditionTimeout = 3 * time.Minute
	pollInterval     = 20 * time.Millisecond
)

var binaryPath string

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "nereid-acceptance")
	if err != nil {
		log.Fatal(err)
	}
	exitStatus := 1
	if binaryPath, err = clusterdriver.BuildBinary(directory); err != nil {
		log.Print(err)
	} else {
		exitStatus = m.Run()
	}
	_ = os.RemoveAll(directory)
	os.Exit(exitStatus)
}

func newCommandContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

// newCommand returns a nereid command that ends with the test and has no configured cluster.
func newCommand(t *testing.T, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(newCommandContext(t), binaryPath, arguments...)
	command.Env = append(os.Environ(), "NEREID_CONFIG=")
	return command
}

// requireSuccess runs command and returns its standard output.
func requireSuccess(t *testing.T, command *exec.Cmd) string {
	t.Helper()
	output, err := clusterdriver.CollectOutput(command)
	require.NoError(t, err, "%s", output)
	return string(output)
}

// assertFailure runs command and expects a nonzero exit status with expectedMessage.
func assertFailure(t *testing.T, command *exec.Cmd, expectedMessage string) {
	t.Helper()
	var standardError strings.Builder
	command.Stderr = &standardError
	_ = command.Run() // the exit status is checked below
	assert.Positive(t, command.ProcessState.ExitCode(), "exit status of %s", command)
	assert.Contains(t, standardError.String(), expectedMessage, "%s", command)
	assert.NotContains(t, standardError.String(), "goroutine ", "%s", command)
}

// waitUntil polls condition, for an event that a separate process does not announce.
func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	deadline := time.Now().Add(conditionTimeout)
	for !condition() {
		require.True(t, time.Now().Before(deadline), "timeout while waiting until %s", description)
		time.Sleep(pollInterval)
	}
}

func generateBytes(length int) []byte {
	data := make([]byte, length)
	_, _ = rand.Read(data)
	return data
}

func readFile(t *testing.T, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}

func writeFile(t *testing.T, path string, content []byte) {
	t.Helper()
	require.NoError(t, os.WriteFile(path, content, 0o644))
}

func assertContent(t *testing.T, expected []byte, path string) {
	t.Helper()
	actual := readFile(t, path)
	assert.True(t, bytes.Equal(expected, actual), "%s has incorrect content: %d bytes, expected %d", path, len(actual), len(expected))
}

// cluster fails its test on any error of its driver.
type cluster struct {
	t         *testing.T
	directory string
	driver    clusterdriver.Cluster
}

// newCluster returns a cluster that is not started. Its path has a space.
func newCluster(t *testing.T) *cluster {
	c := &cluster{t: t, directory: filepath.Join(t.TempDir(), "test cluster")}
	c.driver = clusterdriver.Cluster{BinaryPath: binaryPath, Directory: c.directory}
	stop := func() {
		if _, err := os.Stat(c.getPath("cluster.toml")); err == nil {
			assert.NoError(t, c.driver.Stop())
		}
	}
	watchdog := time.AfterFunc(testTimeout, stop)
	t.Cleanup(func() {
		watchdog.Stop()
		stop()
		c.checkLogs()
	})
	return c
}

func startCluster(t *testing.T, nodeCount, mountCount int) *cluster {
	c := newCluster(t)
	require.NoError(t, c.driver.Start(nodeCount, mountCount))
	return c
}

// checkLogs fails the test if a process crashed, and keeps the logs of a failed test.
func (c *cluster) checkLogs() {
	crashes, err := c.driver.FindCrashes()
	require.NoError(c.t, err)
	for _, crash := range crashes {
		c.t.Error(crash)
	}
	if c.t.Failed() {
		c.keepLogs()
	}
}

// keepLogs prints the end of each log, and copies the whole logs out of the test's temporary directory.
func (c *cluster) keepLogs() {
	outputDirectory, err := os.MkdirTemp("", "nereid-failed-test-logs")
	require.NoError(c.t, err)
	require.NoError(c.t, c.driver.VisitLogs(func(path string, content []byte) {
		c.t.Logf("the end of %s:\n%s", filepath.Base(path), content[max(0, len(content)-printedLogBytes):])
		writeFile(c.t, filepath.Join(outputDirectory, filepath.Base(path)), content)
	}))
	c.t.Logf("the whole logs are in %s", outputDirectory)
}

func (c *cluster) getPath(elements ...string) string { return c.driver.GetPath(elements...) }

func (c *cluster) getMountPath(mountIndex int, name string) string {
	return c.driver.GetMountPath(mountIndex, name)
}

func (c *cluster) newControlCommand(verb string, arguments ...string) *exec.Cmd {
	return newCommand(c.t, append([]string{"cluster", verb, c.directory}, arguments...)...)
}

// control runs `nereid cluster VERB DIR ARGUMENTS`.
func (c *cluster) control(verb string, arguments ...string) {
	c.t.Helper()
	require.NoError(c.t, c.driver.RunControl(verb, arguments...))
}

// newClientCommand returns a command that finds the cluster through NEREID_CONFIG.
func (c *cluster) newClientCommand(input io.Reader, arguments ...string) *exec.Cmd {
	return c.driver.NewCommand(newCommandContext(c.t), input, arguments...)
}

func (c *cluster) runClient(arguments ...string) string {
	c.t.Helper()
	return requireSuccess(c.t, c.newClientCommand(nil, arguments...))
}

func (c *cluster) getPID(memberName string) int {
	c.t.Helper()
	pid, err := c.driver.GetProcessID(memberName)
	require.NoError(c.t, err)
	return pid
}

func (c *cluster) listPIDs() []int {
	entries, err := os.ReadDir(c.getPath("pid"))
	require.NoError(c.t, err)
	var pids []int
	for _, entry := range entries {
		pids = append(pids, c.getPID(entry.Name()))
	}
	return pids
}

// isMounted reports whether anything is mounted below the cluster directory.
func (c *cluster) isMounted() bool {
	return bytes.Contains(readFile(c.t, "/proc/self/mountinfo"), []byte(strings.ReplaceAll(c.directory, " ", `\040`)))
}

// getProcessState returns the state letter of proc(5), with "Z" also for an absent process.
func getProcessState(pid int) string {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return "Z"
	}
	return string(stat[bytes.LastIndexByte(stat, ')')+2])
}

func (c *cluster) getStatus() clusterdriver.Status {
	c.t.Helper()
	status, err := c.driver.GetStatus()
	require.NoError(c.t, err)
	return status
}

func (c *cluster) waitForLiveNodes(expectedCount int) {
	c.t.Helper()
	waitUntil(c.t, fmt.Sprintf("%d nodes are live", expectedCount), func() bool { return len(c.getStatus().ListLiveNodeIDs()) == expectedCount })
}

// assertHandoff writes new content through one mount and reads it through another.
func (c *cluster) assertHandoff(writerIndex, readerIndex int) {
	c.t.Helper()
	name, content := rand.Text(), generateBytes(5*mebibyte+1)
	writeFile(c.t, c.getMountPath(writerIndex, name), content)
	assertContent(c.t, content, c.getMountPath(readerIndex, name))
}
