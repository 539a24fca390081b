package acceptance

import (
	"path/filepath"
	"strings"
	"testing"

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
