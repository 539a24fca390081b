package acceptance

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	mebibyte = 1 << 20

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
	binaryPath = filepath.Join(directory, "nereid")
	exitStatus := 1
	if output, err := exec.Command("go", "build", "-buildvcs=false", "-o", binaryPath, "../../../cmd/nereid").CombinedOutput(); err != nil {
		log.Printf("build nereid: %v\n%s", err, output)
	} else {
		exitStatus = m.Run()
	}
	_ = os.RemoveAll(directory)
	os.Exit(exitStatus)
}

// newCommand returns a nereid command that ends with the test and has no configured cluster.
func newCommand(t *testing.T, arguments ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	command := exec.CommandContext(ctx, binaryPath, arguments...)
	command.Env = append(os.Environ(), "NEREID_CONFIG=")
	return command
}

// requireSuccess runs command and returns its standard output.
func requireSuccess(t *testing.T, command *exec.Cmd) string {
	t.Helper()
	var standardError bytes.Buffer
	command.Stderr = &standardError
	output, err := command.Output()
	require.NoError(t, err, "%s\n%s%s", command, output, &standardError)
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

// cluster is a directory for `nereid cluster start`.
type cluster struct {
	t         *testing.T
	directory string
}

// newCluster returns a cluster that is not started. Its path has a space.
func newCluster(t *testing.T) *cluster {
	c := &cluster{t: t, directory: filepath.Join(t.TempDir(), "test cluster")}
	stop := func() {
		if _, err := os.Stat(c.getPath("cluster.toml")); err == nil {
			output, err := exec.Command(binaryPath, "cluster", "stop", c.directory).CombinedOutput()
			assert.NoError(t, err, "%s", output)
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
	c.control("start", "--nodes", strconv.Itoa(nodeCount), "--mounts", strconv.Itoa(mountCount))
	return c
}

// checkLogs fails the test if a process crashed, and prints the logs of a failed test.
func (c *cluster) checkLogs() {
	paths, err := filepath.Glob(c.getPath("log", "*"))
	require.NoError(c.t, err)
	for _, path := range paths {
		content := string(readFile(c.t, path))
		for _, marker := range []string{"WARNING: DATA RACE", "panic: ", "fatal error: "} {
			if index := strings.Index(content, marker); index >= 0 {
				c.t.Errorf("%s:\n%s", path, content[index:min(len(content), index+4000)])
			}
		}
		if c.t.Failed() {
			c.t.Logf("the end of %s:\n%s", filepath.Base(path), content[max(0, len(content)-1500):])
		}
	}
}

func (c *cluster) getPath(elements ...string) string {
	return filepath.Join(c.directory, filepath.Join(elements...))
}

func (c *cluster) getMountPath(mountIndex int, name string) string {
	return c.getPath("mnt", strconv.Itoa(mountIndex), name)
}

func (c *cluster) newControlCommand(verb string, arguments ...string) *exec.Cmd {
	return newCommand(c.t, append([]string{"cluster", verb, c.directory}, arguments...)...)
}

// control runs `nereid cluster VERB DIR ARGUMENTS`.
func (c *cluster) control(verb string, arguments ...string) {
	c.t.Helper()
	requireSuccess(c.t, c.newControlCommand(verb, arguments...))
}

// newClientCommand returns a command that finds the cluster through NEREID_CONFIG.
func (c *cluster) newClientCommand(input io.Reader, arguments ...string) *exec.Cmd {
	command := newCommand(c.t, arguments...)
	command.Env = append(command.Env, "NEREID_CONFIG="+c.getPath("client.toml"))
	command.Stdin = input
	return command
}

func (c *cluster) runClient(arguments ...string) string {
	c.t.Helper()
	return requireSuccess(c.t, c.newClientCommand(nil, arguments...))
}

func (c *cluster) getPID(memberName string) int {
	c.t.Helper()
	pid, err := strconv.Atoi(strings.TrimSuffix(string(readFile(c.t, c.getPath("pid", memberName))), "\n"))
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

type nodeStatus struct {
	Address        string `json:"address"`
	Liveness       string `json:"liveness"`
	LeaderCount    int64  `json:"leader_count"`
	RangeBytes     int64  `json:"range_bytes"`
	AvailableBytes int64  `json:"available_bytes"`
}

type clusterStatus struct {
	ClusterID string       `json:"cluster_id"`
	Nodes     []nodeStatus `json:"nodes"`
	Ranges    []struct {
		Voters []string `json:"voters"`
	} `json:"ranges"`
	CapacityBytes         int64 `json:"capacity_bytes"`
	UsedBytes             int64 `json:"used_bytes"`
	UnavailableRangeCount int   `json:"unavailable_range_count"`
}

func (c *cluster) getStatus() (status clusterStatus) {
	c.t.Helper()
	require.NoError(c.t, json.Unmarshal([]byte(c.runClient("status", "--json")), &status))
	return status
}

func (c *cluster) waitForLiveNodes(expectedCount int) {
	c.t.Helper()
	waitUntil(c.t, fmt.Sprintf("%d nodes are live", expectedCount), func() bool {
		liveCount := 0
		for _, node := range c.getStatus().Nodes {
			if node.Liveness == "live" {
				liveCount++
			}
		}
		return liveCount == expectedCount
	})
}

// assertHandoff writes new content through one mount and reads it through another.
func (c *cluster) assertHandoff(writerIndex, readerIndex int) {
	c.t.Helper()
	name, content := rand.Text(), generateBytes(5*mebibyte+1)
	writeFile(c.t, c.getMountPath(writerIndex, name), content)
	assertContent(c.t, content, c.getMountPath(readerIndex, name))
}
