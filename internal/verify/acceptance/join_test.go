package acceptance

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestForeignJoinAddressStopsNodeOnlyIfNoOtherAnswers(t *testing.T) {
	t.Parallel()
	d, foreign := deployCluster(t, ""), &deployment{t: t, directory: t.TempDir()}
	foreign.addNode()
	address := chooseAddress()
	requireSuccess(t, d.newCommand("", "join --config-directory added --data-directory added/data --listen-address "+address, d.nodeToken))
	commandLine := "node --config added/node.toml --join " + address + "," + foreign.addresses[0]
	d.assertFailure("added", commandLine, "wrong cluster")

	node := startDaemon(t, d.directory, strings.Fields(commandLine+","+d.addresses[0])...)
	waitUntil(t, "the node has joined", func() bool {
		select {
		case <-node.drained:
			require.FailNow(t, "the node has exited")
		default:
		}
		return strings.Contains(d.run("node0", "status"), "4 of 4 live")
	})
}
