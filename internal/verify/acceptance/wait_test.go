package acceptance

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each node fails in turn, so one of them leads the watched directory. A paused node closes no connection.
func TestWaitOutlastsPauseOfEveryNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2)
	waiters := make([]*exec.Cmd, 3)
	for index := range waiters {
		waiters[index] = c.newClientCommand(nil, "wait", fmt.Sprint("/output", index))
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
