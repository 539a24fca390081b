package acceptance

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestServerRunsANodeOnEachDrive(t *testing.T) {
	t.Parallel()
	d := &deployment{t: t, directory: t.TempDir(), nodes: make([]*daemon, 6)}
	var drives []string
	for index := range d.nodes {
		drives = append(drives, fmt.Sprint("disk", index))
		require.NoError(t, os.Mkdir(d.getPath(drives[index]), 0o700))
	}
	getConfigPath := func(index int) string { return filepath.Join("server/drives", d.getPath(drives[index]), "node.toml") }
	startDrive := func(index int) {
		d.nodes[index] = startDaemon(t, d.directory, "node", "--config", getConfigPath(index))
	}
	getEnginePath := func(index int) string {
		target, err := os.Readlink(d.getPath(drives[index], "store/engine"))
		require.NoError(t, err)
		require.Equal(t, d.getPath("nvme", d.getPath(drives[index])), filepath.Dir(target))
		return target
	}
	flags := " --config-directory server --engine-directory nvme --listen-address " + chooseAddress() + " --drives "
	token := d.run("", "init --nodes 6"+flags+strings.Join(drives, ","))
	startDrive(0)
	assert.Contains(t, requireSuccess(t, d.newCommand("", "join"+flags+strings.Join(drives, ","), token)), "-disk5'")
	for index := 1; index < len(drives); index++ {
		startDrive(index)
	}
	d.run("server", "wait /")
	waitUntil(t, "a large write is coded", func() bool {
		requireSuccess(t, d.newCommand("server", "write /file", strings.Repeat("content ", 1<<17)))
		return slices.Contains(strings.Fields(d.run("server", "info /file")), "4+2")
	})

	assertFailure(t, d.newCommand("", "join"+flags+"disk1,disk0", token), "keep the order of --drives")
	assertFailure(t, d.newCommand("", "join"+flags+"disk0,disk0/", token), "named twice")
	assertFailure(t, d.newCommand("", "join"+flags+"disk0,absent", token), "no such file")
	d.assertFailure("", "init --erasure-code 9+1 --config-directory other --data-directory other --listen-address "+chooseAddress(), "expected 4+2, 5+3 or off")

	// A node refuses to start without its engine, and an empty drive gets a new one.
	enginePath := getEnginePath(5)
	d.nodes[5].stop(t)
	require.NoError(t, os.Rename(enginePath, enginePath+".unmounted"))
	d.assertFailure("", "node --config "+getConfigPath(5), "mount its device")
	require.NoError(t, os.Rename(enginePath+".unmounted", enginePath))
	require.NoError(t, os.RemoveAll(d.getPath(drives[5])))
	startDrive(5)
	assert.NotEqual(t, enginePath, getEnginePath(5))
	waitUntil(t, "the new drive has its fragments", func() bool {
		status := d.run("server", "status")
		return strings.Contains(status, "6 of 6 live") && strings.Contains(status, " 0 under-replicated") && strings.Contains(status, " 0 degraded")
	})
	d.run("server", "fsck")
}

func TestAddedDriveKeepsTheServersDomainAndEngines(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, "")
	getConfigPath := func(drive string) string { return d.getPath("server/drives", d.getPath(drive), "node.toml") }
	require.NoError(t, errors.Join(os.Mkdir(d.getPath("old"), 0o700), os.Mkdir(d.getPath("new"), 0o700)))
	join := "join --config-directory server --listen-address " + chooseAddress()
	requireSuccess(t, d.newCommand("", join+" --drives old", d.nodeToken))
	writeFile(t, getConfigPath("old"), append(readFile(t, getConfigPath("old")), `failure_domain = "rack7"`...))
	startDaemon(t, d.directory, "node", "--config", getConfigPath("old")).stop(t)

	requireSuccess(t, d.newCommand("", join+" --drives old,new --engine-directory nvme", d.nodeToken))
	assert.Contains(t, string(readFile(t, getConfigPath("new"))), `failure_domain = "rack7"`)
	startDaemon(t, d.directory, "node", "--config", getConfigPath("old"))
}
