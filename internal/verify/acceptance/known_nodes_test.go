package acceptance

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestWorkerOutlivesItsConfiguredNodes(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, "")
	d.joinMachine("worker", "worker")
	configPath := d.getPath("worker", "client.toml")
	configuration := []byte("# a comment\naddresses = [\"" + d.addresses[0] + "\"]\n")
	writeFile(t, configPath, configuration)
	d.assertFailure("worker", "node drain "+d.addresses[1]+" --addresses "+chooseAddress()+","+d.addresses[0], "access denied")
	requireSuccess(t, d.newCommand("worker", "write /file", "content"))
	d.nodes[0].stop(t)

	assertFailure(t, d.newCommand("", "join --config-directory late --data-directory late/data --listen-address "+chooseAddress(), d.nodeToken), "create a new token")
	assert.Regexp(t, `Version: +\S+ on 2 nodes`, d.run("worker", "status"))

	mountPoint, mount := d.startMount("worker")
	assertContent(t, []byte("content"), filepath.Join(mountPoint, "file"))
	mount.stop(t)
	assert.Equal(t, "content", d.run("worker", "cp nereid:/file /dev/stdout"))
	assert.Equal(t, configuration, readFile(t, configPath))

	// An explicit choice of addresses excludes the known nodes.
	d.assertFailure("worker", "status --addresses "+d.addresses[0], "no node listens")
	writeFile(t, configPath, []byte(strings.Replace(string(configuration), d.addresses[0], chooseAddress(), 1)))
	d.assertFailure("worker", "status", "no node listens")

	writeFile(t, configPath, []byte(strings.Replace(string(configuration), d.addresses[0], d.addresses[1], 1)))
	writeFile(t, configPath+".nodes", []byte("damaged"))
	assert.Contains(t, d.run("worker", "status"), d.addresses[2])
	assert.Contains(t, string(readFile(t, configPath+".nodes")), d.addresses[2])
}

func TestRenewalOutlivesTheNodesKnownAtTheStart(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, "")
	d.joinMachine("worker", "worker")
	// The renewal is due after the mount has started.
	d.shiftCredential("worker", 8*time.Second-30*day)
	firstExpiryTime := d.loadCredential("worker").GetIdentity().ExpiryTime
	mountPoint := t.TempDir()
	startDaemon(t, d.directory, "mount", mountPoint, "--config", d.getPath("worker", "client.toml"), "--addresses", d.addresses[0])
	d.nodes[0].stop(t)
	writeFile(t, filepath.Join(mountPoint, "file"), nil)
	waitUntil(t, "the certificate is renewed", func() bool { return d.loadCredential("worker").GetIdentity().ExpiryTime.After(firstExpiryTime) })
}
