package acceptance

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTwoClustersStartAtOnceInRelativeDirectories(t *testing.T) {
	t.Parallel()
	clusters := []*cluster{newCluster(t), newCluster(t)}
	var commands []*exec.Cmd
	for _, c := range clusters {
		command := newCommand(t, "cluster", "start", filepath.Base(c.directory), "--nodes", "3", "--mounts", "2")
		command.Dir, command.Stderr = filepath.Dir(c.directory), t.Output()
		require.NoError(t, command.Start())
		commands = append(commands, command)
	}
	for _, command := range commands {
		assert.NoError(t, command.Wait())
	}
	for _, c := range clusters {
		assert.Len(t, c.listPIDs(), 5)
		assert.DirExists(t, c.getPath("node", "2"))
		c.assertHandoff(0, 1)
	}
	assert.NotEqual(t, clusters[0].getStatus().ClusterID, clusters[1].getStatus().ClusterID)

	foreignCredential := clusters[1].getPath("credential.pem")
	for _, command := range [][]string{{"status"}, {"write", "/file"}} {
		assertFailure(t, clusters[0].newClientCommand(nil, append(command, "--credential", foreignCredential)...), "wrong cluster")
	}
}

func TestStopEndsLivePausedAndDeadProcesses(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3)
	content := generateBytes(mebibyte)
	writeFile(t, c.getMountPath(0, "file"), content)
	openFile, err := os.Open(c.getMountPath(0, "file"))
	require.NoError(t, err)
	defer openFile.Close()
	pids := c.listPIDs()
	c.control("pause-node", "0")
	c.control("kill-node", "1")
	c.control("kill-mount", "1")
	require.NoError(t, syscall.Kill(c.getPID("mount-2"), syscall.SIGSTOP))

	c.control("stop")
	for _, pid := range pids {
		assert.Equal(t, "Z", getProcessState(pid))
	}
	assert.False(t, c.isMounted())
	assert.Empty(t, c.listPIDs())
	c.control("stop")

	c.control("start")
	assert.Len(t, c.listPIDs(), 6, "a restart keeps the node and mount counts")
	assertContent(t, content, c.getMountPath(2, "file"))
}

func TestStartRepairsPartlyRunningCluster(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2)
	pausedPID, mountPID := c.getPID("node-0"), c.getPID("mount-0")
	c.control("pause-node", "0")
	c.control("isolate-node", "1")
	require.NoError(t, syscall.Kill(c.getPID("node-2"), syscall.SIGKILL))
	require.NoError(t, syscall.Kill(c.getPID("mount-1"), syscall.SIGKILL))

	c.control("start", "--nodes", "3", "--mounts", "2")
	assert.Equal(t, pausedPID, c.getPID("node-0"))
	assert.Equal(t, mountPID, c.getPID("mount-0"))
	c.waitForLiveNodes(3)
	c.assertHandoff(1, 0)
}

func TestReusedProcessIDIsNeverSignaled(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	unrelated := exec.CommandContext(t.Context(), "sleep", "infinity")
	require.NoError(t, unrelated.Start())
	c.control("kill-node", "0")
	for _, verb := range []string{"kill-node", "start-node"} {
		writeFile(t, c.getPath("pid", "node-0"), fmt.Appendln(nil, unrelated.Process.Pid))
		assertFailure(t, c.newControlCommand("pause-node", "0"), "node-0 is not running")
		c.control(verb, "0")
	}
	c.control("kill-node", "0")
	writeFile(t, c.getPath("pid", "node-0"), fmt.Appendln(nil, unrelated.Process.Pid))
	c.control("stop")

	require.NoError(t, unrelated.Process.Signal(syscall.SIGUSR1))
	assert.EqualError(t, unrelated.Wait(), "signal: user defined signal 1")
}

func TestRestartReplacesPortsThatWereTaken(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1)
	content := generateBytes(5 * mebibyte)
	writeFile(t, c.getMountPath(0, "file"), content)
	nodes := c.getStatus().Nodes
	c.control("stop")
	for _, node := range nodes {
		listener, err := net.Listen("tcp", node.Address)
		require.NoError(t, err)
		defer listener.Close()
	}
	c.control("start")
	assertContent(t, content, c.getMountPath(0, "file"))
	c.waitForLiveNodes(3)
}

func TestFailedStartReportsChildErrorAndCleansUp(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	assertFailure(t, c.newControlCommand("start", "--node-flag=--capacity=lots"), `invalid argument "lots"`)
	assert.Empty(t, c.listPIDs())
	assertFailure(t, c.newControlCommand("start", "--mount-flag=--unknown"), "unknown flag: --unknown")
	assert.Empty(t, c.listPIDs())
	assert.False(t, c.isMounted())

	c.control("start")
	c.assertHandoff(0, 1)
}

func TestDebugFlagServesProfiles(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.control("start", "--mounts", "1", "--debug")
	for _, memberName := range []string{"node-2", "mount-0"} {
		address := strings.TrimSpace(string(readFile(t, c.getPath("debug", memberName))))
		response, err := http.Get("http://" + address + "/debug/pprof/heap")
		require.NoError(t, err)
		assert.Equal(t, http.StatusOK, response.StatusCode)
		require.NoError(t, response.Body.Close())
	}
}

func TestStatusDescribesNodesAndRanges(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	status := c.getStatus()
	require.Len(t, status.Nodes, 3)
	require.NotEmpty(t, status.Ranges)
	assert.Zero(t, status.UnavailableRangeCount)
	for _, rangeStatus := range status.Ranges {
		assert.Len(t, rangeStatus.Voters, 3)
	}
	text := c.runClient("status", "--ranges")
	assert.Contains(t, text, status.Nodes[2].Address)
	assert.Contains(t, text, status.Ranges[0].Voters[0])

	c.control("kill-node", "0")
	waitUntil(t, "the cluster is degraded", func() bool { return strings.Contains(c.runClient("status"), "degraded") })
}
