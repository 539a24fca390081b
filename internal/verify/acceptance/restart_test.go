package acceptance

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRestartRunsTheProgramThatIsNowAtItsPath(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, "")
	// Another process writes the copies, so that no child of this one inherits a descriptor that makes them busy.
	for _, name := range []string{"old", "new"} {
		requireSuccess(t, exec.Command("cp", binaryPath, d.getPath(name)))
	}
	require.NoError(t, os.Symlink("old", d.getPath("nereid")))
	d.nodes[0].stop(t)
	node := startDaemonProgram(t, d.getPath("nereid"), d.directory, "node", "--config", "node0/node.toml")
	require.NoError(t, os.Remove(d.getPath("nereid")))
	require.NoError(t, os.Symlink("new", d.getPath("nereid")))

	d.run("node0", "node resume "+d.addresses[0])
	d.run("node0", "node restart "+d.addresses[0])
	program, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", node.command.Process.Pid))
	require.NoError(t, err)
	assert.Equal(t, d.getPath("new"), program)
}

func TestNodeOutlivesTheReaderOfItsLog(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, "")
	d.nodes[0].stop(t)
	d.nodes[1].stop(t)
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer writer.Close()
	require.NoError(t, reader.Close())
	node := d.newCommand("", "node --config node0/node.toml", "")
	node.Stderr = writer
	require.NoError(t, node.Start())

	d.run("node2", "wait / --timeout 1m")
	require.NoError(t, node.Process.Signal(syscall.SIGTERM))
	assert.NoError(t, node.Wait())
}
