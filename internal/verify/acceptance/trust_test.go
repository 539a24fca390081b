package acceptance

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
)

func TestExpiredCertificateDoesNotRenew(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, "")
	d.joinMachine("worker", "worker")
	d.shiftCredential("worker", -91*day)
	d.assertFailure("worker", "wait /", "run 'nereid join' with a new token")
	d.joinMachine("worker", "worker")
	d.run("worker", "wait /")
}

func TestLocalClusterStartsWithExpiredCredentials(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1)
	c.control("stop")
	paths, err := filepath.Glob(c.getPath("config", "*", "credential.pem"))
	require.NoError(t, err)
	require.Len(t, paths, 4)
	authority := loadCredentialFile(t, c.getPath("config", "node-0", "credential.pem")).GetAuthority()
	for _, path := range append(paths, c.getPath("credential.pem")) {
		shiftCredentialFile(t, authority, path, -91*day)
	}
	c.control("start")
	c.assertHandoff(0, 0)
	c.runClient("status")
}

// startCheckedWrites writes and reads files of both sizes until the returned function is called.
func startCheckedWrites(t *testing.T, directory string) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	for _, length := range []int{100, mebibyte} {
		writers.Go(func() {
			for path := filepath.Join(directory, fmt.Sprint(length)); ctx.Err() == nil && !t.Failed(); {
				expected := generateBytes(length)
				assert.NoError(t, os.WriteFile(path, expected, 0o644))
				actual, err := os.ReadFile(path)
				assert.NoError(t, err)
				assert.True(t, string(expected) == string(actual), "the content of %s", path)
			}
		})
	}
	return func() {
		cancel()
		writers.Wait()
	}
}

func (d *deployment) waitUntilNoCredentialIsOutdated() {
	waitUntil(d.t, "no credential is outdated", func() bool { return !strings.Contains(d.run("node0", "credential list"), "outdated") })
}

// This follows the procedure in docs/security.md.
func TestReplacementOfTheCALocksOutItsFormerKeyAndFailsNoCall(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, "")
	requireSuccess(t, d.newCommand("", "join --config-directory retired --data-directory data --listen-address "+chooseAddress(), d.nodeToken))
	for machine, role := range map[string]string{"admin": "admin", "worker": "worker", "idle": "read-only", "absent": "worker"} {
		d.joinMachine(machine, role)
	}
	formerToken := d.run("admin", "token create --role worker")
	mountPoint, _ := d.startMount("worker")
	defer startCheckedWrites(t, mountPoint)()

	d.run("admin", "credential revoke "+d.getCredentialID("retired"))
	issued, err := d.loadCredential("retired").GetAuthority().IssueCredential(d.loadCredential("admin").GetIdentity())
	require.NoError(t, err)
	require.NoError(t, issued.Save(d.getPath("retired", "credential.pem")))
	d.run("retired", "wait /")
	established := d.newRPCClient(issued.NewClientTLS(nil))
	isEstablishedClientRefused := func() bool {
		_, err := established.Call(t.Context(), d.addresses[1], kvclient.MethodLocate, nil, nil, nil)
		return err != nil
	}
	require.False(t, isEstablishedClientRefused())

	d.assertFailure("admin", "credential retire-ca", "run 'nereid credential replace-ca' first")
	d.run("admin", "credential replace-ca")
	successor := d.loadCredential("node0").GetAuthority().Certificate
	d.run("admin", "credential replace-ca")
	requireSuccess(t, d.newJoinCommand("added", formerToken))
	d.assertFailure("admin", "credential retire-ca", d.getCredentialID("idle"))
	d.run("idle", "status")
	waitUntil(t, "the mount has renewed", func() bool { return d.listEntries("admin", "credential")[d.getCredentialID("worker")].State == "valid" })
	d.assertFailure("admin", "credential retire-ca", "former CA: worker credential "+d.getCredentialID("absent")+" (absent). ")
	assert.JSONEq(t, `{"unconfirmed_nodes": []}`, d.run("admin", "credential retire-ca --revoke-outdated --json"))

	for index, address := range d.addresses {
		authority := d.loadCredential(fmt.Sprint("node", index)).GetAuthority()
		assert.True(t, authority.Certificate.Equal(successor) && authority.Former == nil, "node %d has only the new CA", index)
		d.assertFailure("retired", "wait / --addresses "+address, "the cluster's CA has been replaced")
	}
	waitUntil(t, "the connection of the former key is closed", isEstablishedClientRefused)
	assertFailure(t, d.newJoinCommand("late", formerToken), "use a new token")
	for _, entry := range d.listEntries("admin", "token") {
		assert.Equal(t, "revoked", entry.State)
	}
	d.assertFailure("absent", "wait /", "run 'nereid join' with a new token on the client")
	d.joinMachine("absent", "worker")
	for index, node := range d.nodes {
		node.stop(t)
		d.startNode(index)
	}
	for _, machine := range []string{"absent", "added", "idle", "worker"} {
		d.run(machine, "wait /")
		authority := d.loadCredential(machine).GetAuthority()
		assert.True(t, authority.Key == nil && authority.Former == nil, "%s has no CA key, and trusts no former CA", machine)
	}
}

func TestNodeThatWasDownDuringAReplacementOfTheCAReturns(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, "")
	requireSuccess(t, d.newCommand("node0", "write nereid:/file", "saved"))
	d.nodes[2].stop(t)
	assert.Contains(t, d.run("node0", "credential replace-ca --json"), d.addresses[2])
	d.assertFailure("node0", "credential retire-ca --revoke-outdated", "node credential "+d.getCredentialID("node2"))
	d.startNode(2)
	d.waitUntilNoCredentialIsOutdated()
	d.run("node0", "credential retire-ca")

	// It misses all of a second replacement, and keeps its data through a new join.
	d.nodes[2].stop(t)
	d.run("node0", "credential replace-ca")
	d.run("node0", "credential revoke "+d.getCredentialID("node2"))
	d.run("node0", "credential retire-ca")
	join := "join --config-directory node2 --data-directory node2/data --listen-address " + d.addresses[2]
	requireSuccess(t, d.newCommand("", join, d.run("node0", "token create --role node")))
	d.startNode(2)
	waitUntil(t, "the cluster is healthy", func() bool { return d.newCommand("node2", "status --check", "").Run() == nil })
	d.nodes[0].stop(t)
	assert.Equal(t, "saved", d.run("node2", "cp nereid:/file /dev/stdout"))
}
