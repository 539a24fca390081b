package acceptance

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// daemon is a node or a mount in the foreground.
type daemon struct {
	command *exec.Cmd
	// log is complete once drained is closed.
	log     bytes.Buffer
	drained chan struct{}
	// waitForExit returns the error of the exit status.
	waitForExit func() error
}

// startDaemon starts a node or mount in directory, and returns when it is ready.
// At the end of the test it expects a clean exit after SIGTERM, unless the test has waited for an exit.
func startDaemon(t *testing.T, directory string, arguments ...string) *daemon {
	return startDaemonProgram(t, binaryPath, directory, arguments...)
}

func startDaemonProgram(t *testing.T, programPath, directory string, arguments ...string) *daemon {
	d := &daemon{command: exec.Command(programPath, arguments...), drained: make(chan struct{})}
	d.command.Dir = directory
	log, err := d.command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, d.command.Start())
	lines := bufio.NewReader(io.TeeReader(log, io.MultiWriter(t.Output(), &d.log)))
	d.waitForExit = sync.OnceValue(func() error {
		<-d.drained
		return d.command.Wait()
	})
	t.Cleanup(func() {
		if d.command.ProcessState == nil {
			d.stop(t)
		}
	})
	defer func() {
		go func() {
			_, _ = io.Copy(io.Discard, lines)
			close(d.drained)
		}()
	}()
	for {
		line, err := lines.ReadString('\n')
		require.NoError(t, err, "%s exited before it was ready", d.command)
		if strings.Contains(line, " msg=ready ") {
			return d
		}
	}
}

func (d *daemon) stop(t *testing.T) {
	assert.NoError(t, d.command.Process.Signal(syscall.SIGTERM))
	assert.NoError(t, d.waitForExit(), "%s", d.command)
}

// chooseAddress returns a loopback address of its own, on which no other test takes the port of a stopped node.
func chooseAddress() string {
	return net.JoinHostPort(net.IPv4(127, byte(1+rand.N(254)), byte(rand.N(256)), byte(1+rand.N(254))).String(), "7400")
}

// deployment is a cluster that is set up as on separate machines. Each machine is a subdirectory.
type deployment struct {
	t         *testing.T
	directory string
	addresses []string
	nodes     []*daemon
	nodeToken string
	// nodeSettings is appended to each node.toml.
	nodeSettings string
}

// deployCluster returns when a cluster of three nodes is usable.
func deployCluster(t *testing.T, nodeSettings string) *deployment {
	d := &deployment{t: t, directory: t.TempDir(), nodeSettings: nodeSettings}
	for range 3 {
		d.addNode()
	}
	d.run("node0", "wait /")
	return d
}

func (d *deployment) getPath(elements ...string) string {
	return filepath.Join(d.directory, filepath.Join(elements...))
}

// newCommand returns commandLine as it runs on machine, with input as its standard input.
func (d *deployment) newCommand(machine, commandLine, input string) *exec.Cmd {
	command := newCommand(d.t, strings.Fields(commandLine)...)
	command.Dir, command.Stdin = d.directory, strings.NewReader(input)
	command.Env = append(command.Env, "NEREID_CONFIG="+d.getPath(machine, "client.toml"))
	return command
}

func (d *deployment) run(machine, commandLine string) string {
	d.t.Helper()
	return requireSuccess(d.t, d.newCommand(machine, commandLine, ""))
}

func (d *deployment) assertFailure(machine, commandLine, expectedMessage string) {
	d.t.Helper()
	assertFailure(d.t, d.newCommand(machine, commandLine, ""), expectedMessage)
}

func (d *deployment) newJoinCommand(machine, token string) *exec.Cmd {
	return d.newCommand(machine, fmt.Sprintf("join --config-directory %s --name %[1]s", machine), token)
}

// joinMachine joins with a new token of role.
func (d *deployment) joinMachine(machine, role string) {
	d.t.Helper()
	requireSuccess(d.t, d.newJoinCommand(machine, d.run("node0", "token create --role "+role)))
}

func (d *deployment) addNode() {
	index, address := len(d.nodes), chooseAddress()
	flags := fmt.Sprintf(" --config-directory node%d --name node%[1]d --data-directory node%[1]d/data --listen-address %s", index, address)
	if index == 0 {
		d.nodeToken = d.run("", "init"+flags)
	} else {
		requireSuccess(d.t, d.newCommand("", "join"+flags, d.nodeToken))
	}
	path := d.getPath(fmt.Sprint("node", index), "node.toml")
	writeFile(d.t, path, append(readFile(d.t, path), d.nodeSettings...))
	d.addresses, d.nodes = append(d.addresses, address), append(d.nodes, nil)
	d.startNode(index)
}

func (d *deployment) startNode(index int) {
	d.nodes[index] = startDaemon(d.t, d.directory, "node", "--config", fmt.Sprintf("node%d/node.toml", index))
}

// startMount returns the mount point of machine.
func (d *deployment) startMount(machine string) (string, *daemon) {
	mountPoint := d.getPath(machine, "mnt")
	if err := os.Mkdir(mountPoint, 0o755); !os.IsExist(err) {
		require.NoError(d.t, err)
	}
	return mountPoint, startDaemon(d.t, d.directory, "mount", mountPoint, "--config", d.getPath(machine, "client.toml"))
}

func TestNodeKeepsAMarkerOutsideItsDataDirectoryByDefault(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob(deployCluster(t, "").getPath("node0", "markers", "*", "log-*"))
	require.NoError(t, err)
	assert.NotEmpty(t, paths)
}

func TestSeparateProcessesFormCluster(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, "")
	token := d.run("node1", "token create --role worker")
	for _, machine := range []string{"writer", "reader"} {
		requireSuccess(t, d.newJoinCommand(machine, token))
		d.startMount(machine)
	}
	assert.Contains(t, d.run("", "bench handoff writer/mnt reader/mnt --workers 2 --file-size 8MiB"), "2 files")
	assert.Contains(t, d.run("", "status --credential reader/credential.pem --addresses "+d.addresses[2]), d.addresses[0])

	d.assertFailure("", "node --config node0/node.toml --listen-address 127.0.0.1:0", "in use")
	d.assertFailure("", "node --config node0/node.toml --data-directory other", "address already in use")
	d.assertFailure("writer", "mount absent", "absent")
	d.assertFailure("", "init --config-directory node0 --data-directory other --listen-address "+chooseAddress(), "already belongs to a cluster")
	d.assertFailure("", "init --config-directory other --data-directory node0/data --listen-address "+chooseAddress(), "holds the store of an earlier node")
}

func TestClusterOutlivesItsFirstNode(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, "")
	d.nodeToken = d.run("node0", "token create --role node")
	requireSuccess(t, d.newCommand("node0", "write /file", "content"))
	d.nodes[0].stop(t)

	d.addNode()
	requireSuccess(t, d.newJoinCommand("worker", d.run("node3", "token create --role worker")))
	assert.Equal(t, "content", d.run("worker", "cp nereid:/file /dev/stdout"))

	// With an empty disk the first node knows no peer, and must not form a second cluster.
	require.NoError(t, os.RemoveAll(d.getPath("node0", "data")))
	d.startNode(0)
	assert.Equal(t, "content", d.run("node0", "cp nereid:/file /dev/stdout --addresses "+d.addresses[0]))
	assert.Len(t, d.listEntries("node0", "credential"), 5)
}
