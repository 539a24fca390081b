package acceptance

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Each node fails in turn, so one of them leads the watched directory. A paused node closes no connection.
func TestWaitOutlastsPauseOfEveryNode(t *testing.T) { runWithBothForms(t, 2, checkWaitAcrossPauses) }

func checkWaitAcrossPauses(t *testing.T, c *cluster, root string) {
	waiters := make([]*exec.Cmd, 3)
	for index := range waiters {
		waiters[index] = c.newClientCommand(nil, "wait", fmt.Sprint(root, "/output", index))
		waiters[index].Stderr = t.Output()
		require.NoError(t, waiters[index].Start())
	}
	for index, waiter := range waiters {
		writeFile(t, c.getMountPath(0, "partial"), nil)
		c.control("pause-node", strconv.Itoa(index))
		require.NotEqual(t, "Z", getProcessState(waiter.Process.Pid), "wait returned before the path existed")
		require.NoError(t, os.Rename(c.getMountPath(1, "partial"), c.getMountPath(1, fmt.Sprint("output", index))))
		require.NoError(t, waiter.Wait())
		c.control("resume-node", strconv.Itoa(index))
	}
}

func TestWaitOutlastsAnOutageAtItsStart(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, "")
	d.joinMachine("worker", "worker")
	configPath := d.getPath("worker", "client.toml")
	writeFile(t, configPath, append(readFile(t, configPath), `timeout = "1s"`...))
	d.nodes[0].stop(t)
	d.nodes[1].stop(t)
	waiter := d.newCommand("worker", "wait /", "")
	waiter.Stderr = t.Output()
	require.NoError(t, waiter.Start())
	time.Sleep(3 * time.Second) // The outage exceeds the timeout of a request.
	d.startNode(0)
	require.NoError(t, waiter.Wait())
}

func TestRevocationEndsWait(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, "")
	d.joinMachine("worker", "worker")
	var output strings.Builder
	waiter := d.newCommand("worker", "wait /absent --timeout 1m", "")
	waiter.Stderr = &output
	require.NoError(t, waiter.Start())
	time.Sleep(time.Second) // An earlier revocation is refused at the connection, with the same message.
	d.run("node0", "credential revoke "+d.getCredentialID("worker"))
	require.Error(t, waiter.Wait())
	require.Contains(t, output.String(), "revoked")
}
