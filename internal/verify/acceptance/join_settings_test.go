package acceptance

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCommandsOfAServerOutlastTheRevocationOfItsFirstDrive(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, "")
	require.NoError(t, os.Mkdir(d.getPath("disk"), 0o700))
	join := "join --config-directory server --drives disk --listen-address " + chooseAddress()
	requireSuccess(t, d.newCommand("", join, d.nodeToken))
	credentialCount := len(d.listEntries("node0", "credential"))
	requireSuccess(t, d.newCommand("", join, d.nodeToken))
	d.run("node0", "credential revoke "+d.getCredentialID(filepath.Join("server/drives", d.getPath("disk"))))
	assert.Len(t, d.listEntries("server", "credential"), credentialCount)
}

func TestRepeatedJoinClearsOnlyTheSettingsWithAnEmptyFlag(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, "")
	join := "join --config-directory added --data-directory data --listen-address " + chooseAddress()
	runJoin := func(flags string) string {
		requireSuccess(t, d.newCommand("", join+flags, d.nodeToken))
		return string(readFile(t, d.getPath("added", "node.toml")))
	}
	runJoin(" --engine-directory nvme --failure-domain rack7 --advertise-address " + chooseAddress())
	kept, cleared := runJoin(""), runJoin(" --engine-directory= --failure-domain= --advertise-address=")
	for _, key := range []string{"advertise_address", "engine_directory", "failure_domain"} {
		assert.Contains(t, kept, key)
		assert.NotContains(t, cleared, key)
	}
}
