package acceptance

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRepeatedJoinReplacesTheConfiguredRevokedCredential(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, "")
	token := d.run("node0", "token create --role worker")
	requireSuccess(t, d.newJoinCommand("worker", token))
	d.run("node0", "credential revoke "+d.getCredentialID("worker"))

	signalNodes := func(signal syscall.Signal) {
		for _, node := range d.nodes {
			require.NoError(t, node.command.Process.Signal(signal))
		}
	}
	signalNodes(syscall.SIGSTOP)
	assertFailure(t, d.newCommand("", "join --config-directory worker --timeout 6s", token), "is still accepted")
	signalNodes(syscall.SIGCONT)

	configPath := d.getPath("worker", "client.toml")
	require.NoError(t, os.Rename(d.getPath("worker", "credential.pem"), d.getPath("worker", "own.pem")))
	writeFile(t, configPath, append(readFile(t, configPath), `credential = "own.pem"`...))
	requireSuccess(t, d.newJoinCommand("worker", token))
	d.run("worker", "wait /")
}

func TestRepeatedJoinKeepsTheDataDirectory(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, "")
	requireSuccess(t, d.newCommand("", "join --config-directory node1 --listen-address "+d.addresses[1], d.nodeToken))
	assert.Contains(t, string(readFile(t, d.getPath("node1", "node.toml"))), d.getPath("node1", "data"))
}

func TestTokenFileIsPrivateWithStandardErrorInIt(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, "")
	output, err := os.Create(d.getPath("worker.token"))
	require.NoError(t, err)
	defer output.Close()
	create := d.newCommand("node0", "token create --role worker", "")
	create.Stdout, create.Stderr = output, output
	require.NoError(t, create.Run())
	info, err := output.Stat()
	require.NoError(t, err)
	assert.Equal(t, os.FileMode(0o600), info.Mode())
}
