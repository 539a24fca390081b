package acceptance

import (
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/rpc"
)

const day = 24 * time.Hour

func newNodeListener(t *testing.T, listener net.Listener, credentialPath string) net.Listener {
	credential, err := certificate.LoadCredential(credentialPath)
	require.NoError(t, err)
	return tls.NewListener(listener, credential.NewServerTLS())
}

func loadCredentialFile(t *testing.T, path string) *certificate.Credential {
	credential, err := certificate.LoadCredential(path)
	require.NoError(t, err)
	return credential
}

func (d *deployment) loadCredential(machine string) *certificate.Credential {
	return loadCredentialFile(d.t, d.getPath(machine, "credential.pem"))
}

func (d *deployment) getCredentialID(machine string) string {
	return d.loadCredential(machine).GetIdentity().ID.String()
}

func (d *deployment) newRPCClient(config *tls.Config) *rpc.Client {
	client := rpc.NewClient(rpc.ClientConfig{Network: rpc.TCPNetwork{}, TLS: config})
	d.t.Cleanup(client.Close)
	return client
}

// shiftCredential gives machine the 90-day certificate that it would have received at offset from now.
func (d *deployment) shiftCredential(machine string, offset time.Duration) {
	shiftCredentialFile(d.t, d.loadCredential("node0").GetAuthority(), d.getPath(machine, "credential.pem"), offset)
}

func shiftCredentialFile(t *testing.T, authority certificate.Authority, path string, offset time.Duration) {
	identity := loadCredentialFile(t, path).GetIdentity()
	identity.IssueTime, identity.ExpiryTime = time.Now().Add(offset), time.Now().Add(offset+90*day)
	shifted, err := authority.IssueCredential(identity)
	require.NoError(t, err)
	require.NoError(t, shifted.Save(path))
}

func TestClientWithoutValidCertificateIsRefused(t *testing.T) {
	t.Parallel()
	d, foreign := deployCluster(t, ""), &deployment{t: t, directory: t.TempDir()}
	foreign.addNode()
	d.joinMachine("expired", "worker")
	d.shiftCredential("expired", -100*day)
	anonymousTLS, foreignTLS := d.loadCredential("node0").NewClientTLS(nil), foreign.loadCredential("node0").NewClientTLS(nil)
	anonymousTLS.GetClientCertificate, foreignTLS.VerifyConnection = nil, nil
	for _, testCase := range []struct {
		config          *tls.Config
		expectedMessage string
	}{
		{anonymousTLS, "presented no certificate"},
		{foreignTLS, "wrong cluster"},
		{d.loadCredential("expired").NewClientTLS(nil), "expired at"},
		{d.loadCredential("expired").NewRenewalTLS(), "requires a valid certificate"},
		{certificate.NewJoinTLS(d.loadCredential("node0").GetAuthority().GetFingerprint()), "requires a valid certificate"},
	} {
		for _, address := range d.addresses {
			_, err := d.newRPCClient(testCase.config).Call(t.Context(), address, kvclient.MethodLocate, nil, nil, nil)
			assert.ErrorContains(t, err, testCase.expectedMessage)
		}
	}
}

func TestRevocationEndsConnectionsAndSurvivesRestarts(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, "")
	d.joinMachine("worker", "worker")
	d.joinMachine("admin", "admin")
	mountPoint, mount := d.startMount("worker")
	writeFile(t, filepath.Join(mountPoint, "before"), []byte("content"))
	file, err := os.OpenFile(filepath.Join(mountPoint, "before"), os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	established := d.newRPCClient(d.loadCredential("worker").NewClientTLS(nil))
	_, err = established.Call(t.Context(), d.addresses[1], kvclient.MethodLocate, nil, nil, nil)
	require.NoError(t, err)

	// The revocation covers a certificate that was renewed before it.
	id := d.getCredentialID("worker")
	d.shiftCredential("worker", -40*day)
	d.run("worker", "status")
	d.nodes[2].stop(t)
	assert.Contains(t, d.run("admin", "credential revoke --json "+id), d.addresses[2])
	_, err = established.Call(t.Context(), d.addresses[1], kvclient.MethodLocate, nil, nil, nil)
	assert.Error(t, err)
	assert.ErrorIs(t, os.WriteFile(filepath.Join(mountPoint, "after"), nil, 0o644), syscall.EIO)
	// The descriptor's writes must not wait for the outcome of the first, which the mount can never learn.
	for range 2 {
		_, err = file.WriteAt([]byte("changed"), 0)
		assert.ErrorIs(t, err, syscall.EIO)
	}
	assert.Equal(t, "content", d.run("admin", "cp nereid:/before /dev/stdout"))
	d.assertFailure("admin", "cp nereid:/after /dev/stdout", "no such file")

	mount.stop(t)
	assert.Contains(t, mount.log.String(), "run 'nereid join' with a new token")
	assert.NotContains(t, mount.log.String(), "deadline exceeded")

	// The node that missed the revocation refuses its first client.
	assertRefused := func(nodeIndex int) {
		d.assertFailure("worker", "wait / --addresses "+d.addresses[nodeIndex], "an administrator revoked worker credential "+id)
	}
	d.startNode(2)
	assertRefused(2)

	// Alone, a node has no range available, and still tells the two credentials apart.
	for _, node := range d.nodes {
		node.stop(t)
	}
	d.startNode(2)
	assertRefused(2)
	d.shiftCredential("worker", -100*day)
	assertRefused(2)
	assert.Equal(t, "revoked", d.listEntries("admin", "credential")[id].State)
	requireSuccess(t, d.newJoinCommand("worker", d.run("admin", "token create --role worker")))
	assert.NotEqual(t, id, d.getCredentialID("worker"))
	d.assertFailure("admin", "credential revoke "+d.getCredentialID("worker"), "only this node has stored the revocation")
}

func TestRevokedNodeCannotReturn(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, "")
	d.joinMachine("admin", "admin")
	id := d.getCredentialID("node2")
	d.assertFailure("node0", "credential revoke "+id, "belongs to the running node "+d.addresses[2])
	d.assertFailure("admin", "credential revoke "+d.getCredentialID("admin"), "is the one that this command uses")
	d.nodes[2].stop(t)
	d.run("admin", "credential revoke "+id)
	d.assertFailure("", "node --config node2/node.toml", "an administrator revoked node credential "+id)
	d.assertFailure("node2", "token create --role node", "revoked")
}

func TestNodeThatWasRevokedAfterTheBackupJoinsTheRestoreWithANewToken(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, "")
	requireSuccess(t, d.newCommand("node0", "write nereid:/file", "saved"))
	for _, node := range d.nodes {
		node.stop(t)
	}
	for index := range d.nodes {
		machine := fmt.Sprint("node", index)
		requireSuccess(t, exec.Command("cp", "-a", d.getPath(machine, "data"), d.getPath(machine, "backup")))
	}
	d.startNode(0)
	d.startNode(1)
	d.run("node0", "credential revoke "+d.getCredentialID("node2"))
	d.nodes[0].stop(t)
	d.nodes[1].stop(t)
	for index := range d.nodes {
		machine := fmt.Sprint("node", index)
		require.NoError(t, os.RemoveAll(d.getPath(machine, "data")))
		require.NoError(t, os.Rename(d.getPath(machine, "backup"), d.getPath(machine, "data")))
	}
	d.runRestore()
	d.startNode(0)
	d.startNode(1)
	d.assertFailure("node2", "token create --role node", "revoked")

	join := "join --config-directory node2 --data-directory node2/data --listen-address " + d.addresses[2]
	requireSuccess(t, d.newCommand("", join, d.run("node0", "token create --role node")))
	d.startNode(2)
	d.run("node2", "wait /file")
	assert.Equal(t, "saved", d.run("node2", "cp nereid:/file /dev/stdout"))
}

func TestCertificatesRenewWithoutDowntime(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, "certificate_lifetime = \"9s\"\n")
	d.joinMachine("worker", "worker")
	mountPoint, _ := d.startMount("worker")
	first := d.loadCredential("worker").GetIdentity()
	for index := 0; time.Now().Before(first.ExpiryTime.Add(time.Second)); index++ {
		writeFile(t, filepath.Join(mountPoint, "file"), fmt.Append(nil, index))
		require.Equal(t, fmt.Sprint(index), d.run("node1", "cp nereid:/file /dev/stdout"))
	}

	// Restarts force new connections, which the first certificates could not open.
	for index, node := range d.nodes {
		node.stop(t)
		d.startNode(index)
	}
	writeFile(t, filepath.Join(mountPoint, "file"), []byte("last"))
	renewed := d.loadCredential("worker").GetIdentity()
	assert.Equal(t, first.ID, renewed.ID)
	assert.True(t, renewed.ExpiryTime.After(first.ExpiryTime))
}

func TestMachinesReturnAfterLongShutdown(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, "")
	for _, machine := range []string{"recent", "ancient", "future"} {
		d.joinMachine(machine, "worker")
	}
	d.shiftCredential("recent", -89*day)
	d.shiftCredential("ancient", -91*day)
	d.shiftCredential("future", 10*day)
	for index, node := range d.nodes {
		node.stop(t)
		d.shiftCredential(fmt.Sprint("node", index), -1000*day)
	}
	d.assertFailure("ancient", "status", "its renewal failed")
	for index := range d.nodes {
		d.startNode(index)
	}
	for _, machine := range []string{"recent", "future"} {
		d.run(machine, "wait /")
		assert.False(t, d.loadCredential(machine).GetIdentity().IsRenewalDue())
	}
	d.assertFailure("ancient", "status", "run 'nereid join' with a new token")
	d.joinMachine("ancient", "worker")
	d.run("ancient", "wait /")
}
