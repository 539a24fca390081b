package acceptance

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The scripts run in the directory of a machine.
const (
	backupScript         = `tar --sparse --exclude=BALLAST -C data -cf backup.tar .`
	extractInPlaceScript = `tar -C data -xf backup.tar`
	extractScript        = `rm -rf data/*; ` + extractInPlaceScript

	backupNodeCount = 3
)

var restoreIDPattern = regexp.MustCompile(`--restore-id [0-9a-f]{16}`)

func (d *deployment) stopNodes() {
	for _, node := range d.nodes {
		node.stop(d.t)
	}
}

func (d *deployment) startNodes() {
	for index := range d.nodes {
		d.startNode(index)
	}
}

// runScript runs script on each machine of the backup.
func (d *deployment) runScript(script string) {
	for index := range backupNodeCount {
		command := exec.Command("sh", "-ec", script)
		command.Dir = d.getPath(fmt.Sprint("node", index))
		requireSuccess(d.t, command)
	}
}

func (d *deployment) runRestore() {
	var restoreFlag string
	for index := range backupNodeCount {
		restoreFlag = restoreIDPattern.FindString(d.run("", fmt.Sprintf("node restore --config node%d/node.toml %s", index, restoreFlag)))
	}
}

// waitForStatus returns the first status that matches pattern.
func (d *deployment) waitForStatus(pattern string) string {
	d.t.Helper()
	var output []byte
	waitUntil(d.t, "the status matches "+pattern, func() bool {
		output, _ = d.newCommand("node0", "status", "").Output() // The nodes may be starting.
		return regexp.MustCompile(pattern).Match(output)
	})
	return string(output)
}

const healthyPattern = `Health: +healthy`

func (d *deployment) backUpNodes() {
	d.stopNodes()
	d.runScript(backupScript)
	d.startNodes()
	d.waitForStatus(healthyPattern)
}

func (d *deployment) writeFiles(names ...string) map[string][]byte {
	contents := map[string][]byte{}
	for _, name := range names {
		contents[name] = generateBytes(8 * mebibyte)
		requireSuccess(d.t, d.newCommand("node0", "write /"+name, string(contents[name])))
	}
	return contents
}

// assertFiles compares directory, which is relative to a new mount, with expected.
func (d *deployment) assertFiles(directory string, expected map[string][]byte) {
	mountPoint, mount := d.startMount("node0")
	defer mount.stop(d.t)
	entries, err := os.ReadDir(filepath.Join(mountPoint, directory))
	require.NoError(d.t, err)
	assert.Len(d.t, entries, len(expected))
	for name, content := range expected {
		assertContent(d.t, content, filepath.Join(mountPoint, directory, name))
	}
}

// TestRestoreProcedure follows docs/backups.md, after first omitting both of its commands.
func TestRestoreProcedure(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, "")
	expected := d.writeFiles("earlier")
	d.backUpNodes()
	d.addNode()
	d.waitForStatus(`4 of 4 live`)
	d.writeFiles("later")
	d.assertFailure("", "node restore --config node0/node.toml", "stop the node first")
	d.assertFailure("", "node reset --config node0/node.toml", "stop the node first")
	d.assertFailure("", "node restore --data-directory node0", "holds no store")
	d.assertFailure("", "node restore --config node0/node.toml --restore-id 12ab", "16 hexadecimal digits")

	d.stopNodes()
	d.runScript(extractScript)
	for index := range backupNodeCount {
		d.startNode(index)
	}
	d.waitForStatus(`(?s)unavailable.*3 nodes with a fenced store.*ends before a marker.*nereid node restore.*nereid node reset`)
	d.startNode(backupNodeCount)

	d.stopNodes()
	d.runRestore()
	d.startNodes()
	waitUntil(t, "the later node is fenced", func() bool {
		output, _ := d.newCommand("node0", "status --addresses "+d.addresses[backupNodeCount], "").Output() // It restarts to apply the fence.
		return strings.Contains(string(output), "has replaced its cluster")
	})
	d.assertFiles("", expected)

	d.nodes[backupNodeCount].stop(t)
	assert.Contains(t, d.run("", "node reset --config node3/node.toml"), "stale-")
	d.startNode(backupNodeCount)
	d.waitForStatus(`(?s)` + healthyPattern + `.*4 of 4 live`)
	d.run("node0", "fsck")
}

func TestCloneOnTheSameMachinesChangesNoCredentialOfItsOriginal(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, "engine_directory = \"engine\"\n")
	d.joinMachine("worker", "worker")
	d.stopNodes()
	d.runScript(`cp -a data clone; cp -a engine clone-engine`)
	d.startNodes()
	addresses := []string{chooseAddress(), chooseAddress(), chooseAddress()}
	addressList := strings.Join(addresses, ",")
	for index, address := range addresses {
		location := fmt.Sprintf(" --config node%d/node.toml --data-directory node%[1]d/clone --engine-directory node%[1]d/clone-engine", index)
		d.run("", "node restore --clone --restore-id 0000000000000001"+location)
		startDaemon(t, d.directory, strings.Fields("node --listen-address "+address+" --join "+addressList+location)...)
	}
	d.run("node0", "wait / --addresses "+addressList)
	d.run("node0", "credential revoke "+d.getCredentialID("worker")+" --addresses "+addressList)
	d.assertFailure("worker", "status --addresses "+addressList, "revoked")
	d.assertFailure("node0", "credential replace-ca --addresses "+addressList, "the cluster is a clone")

	d.stopNodes()
	d.startNodes()
	d.run("worker", "wait /")
}

func TestCredentialFromAfterTheBackupStaysRevocable(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, "")
	d.backUpNodes()
	d.joinMachine("worker", "worker")
	d.stopNodes()
	d.runScript(extractScript)
	d.runRestore()
	d.startNodes()
	d.waitForStatus(healthyPattern)
	d.run("node0", "credential revoke "+d.getCredentialID("worker"))
	d.assertFailure("worker", "status", "revoked")
}

func TestRestoreOnAFullDiskFailsAndCanBeRepeated(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, "")
	expected := d.writeFiles("saved")
	d.stopNodes()
	d.runScript(backupScript)
	directory := d.getPath("node0", "data")
	require.NoError(t, syscall.Mount("none", directory, "tmpfs", 0, "size=400m,mode=700"))
	t.Cleanup(func() { assert.NoError(t, syscall.Unmount(directory, syscall.MNT_DETACH)) })
	d.runScript(extractScript)
	var usage syscall.Statfs_t
	require.NoError(t, syscall.Statfs(directory, &usage))
	fillerPath := filepath.Join(directory, "filler")
	requireSuccess(t, exec.Command("fallocate", "--length", fmt.Sprint(int64(usage.Bavail)*usage.Bsize), fillerPath))
	d.assertFailure("", "node restore --config node0/node.toml", "no space left on device")
	d.assertFailure("", "node reset --config node0/node.toml", "no space left on device")

	require.NoError(t, os.Remove(fillerPath))
	d.runRestore()
	d.startNodes()
	d.waitForStatus(healthyPattern)
	d.assertFiles("", expected)
}

func TestRestoreInPlaceMixesNoStates(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, "")
	expected := d.writeFiles("kept", "deleted-later")
	d.backUpNodes()
	mountPoint, mount := d.startMount("node0")
	require.NoError(t, os.Remove(filepath.Join(mountPoint, "deleted-later")))
	d.writeFiles("written-later-0", "written-later-1")
	mount.stop(t)

	d.stopNodes()
	d.runScript(extractInPlaceScript)
	d.runRestore()
	d.startNodes()
	d.assertFilesUnlessReported(expected)
}

// assertFilesUnlessReported accepts a cluster that reports unreadable chunks. A healthy one must have exactly the files of its backup.
func (d *deployment) assertFilesUnlessReported(expected map[string][]byte) {
	if status := d.waitForStatus(healthyPattern + `|degraded, [1-9]\d* unreadable`); regexp.MustCompile(healthyPattern).MatchString(status) {
		d.assertFiles("", expected)
	} else {
		d.t.Log("the cluster refuses the restored directories:\n", status)
	}
}

func TestRestoreWithoutTheEngineDirectoriesMixesNoStates(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, "engine_directory = \"engine\"\n")
	expected := d.writeFiles("earlier")
	d.backUpNodes()
	d.writeFiles("later")

	d.stopNodes()
	d.runScript(extractScript)
	// The copy of a data directory must not change the engine of its original.
	d.assertFailure("", "node restore --clone --data-directory node0/data", "pass --engine-directory")
	d.assertFailure("", "node reset --data-directory node0/data --engine-directory node1/engine", "is not in the engine directory")
	d.runRestore()
	d.startNodes()
	d.assertFilesUnlessReported(expected)
}

func TestMountThatOutlivesARestoreReusesNoInode(t *testing.T) {
	t.Parallel()
	d, expected := deployCluster(t, ""), map[string][]byte{}
	mountPoint, mount := d.startMount("node0")
	createResult := func(name string) error {
		content := []byte("content of " + name)
		err := os.WriteFile(filepath.Join(mountPoint, "results", name), content, 0o644)
		if err == nil {
			expected[name] = content
		}
		return err
	}
	require.NoError(t, os.Mkdir(filepath.Join(mountPoint, "results"), 0o755))
	require.NoError(t, createResult("before-backup"))
	mount.stop(t)
	d.backUpNodes()
	_, mount = d.startMount("node0")
	writeFile(t, filepath.Join(mountPoint, "after-backup"), []byte("after the backup"))

	d.stopNodes()
	d.runScript(extractScript)
	d.runRestore()
	d.startNodes()
	d.waitForStatus(healthyPattern)
	require.ErrorIs(t, createResult("first"), syscall.EIO)
	mount.stop(t)
	assert.Contains(t, mount.log.String(), "restored to an earlier state")

	// Each client reserves one block of inode numbers, so a few clients cover the block of the earlier mount.
	for round := range 3 {
		_, mount = d.startMount("node0")
		for index := range 15 {
			require.NoError(t, createResult(fmt.Sprintf("second-%d-%d", round, index)))
		}
		mount.stop(t)
	}
	d.assertFiles("results", expected)
	d.run("node0", "fsck")
}

func TestBackupOfEveryStoredFormatIsRestored(t *testing.T) {
	t.Parallel()
	archivePaths, err := filepath.Glob(filepath.Join(fixtureDirectory, "*.tar.gz"))
	require.NoError(t, err)
	for _, archivePath := range archivePaths {
		t.Run(filepath.Base(archivePath), func(t *testing.T) {
			t.Parallel()
			var expected map[string]manifestEntry
			require.NoError(t, json.Unmarshal(readFile(t, strings.TrimSuffix(archivePath, ".tar.gz")+".json"), &expected))
			c := extractFixture(t, archivePath)
			entries, err := os.ReadDir(c.getPath("node"))
			require.NoError(t, err)
			var restoreFlag, clusterID string
			for _, entry := range entries {
				formatPath := c.getPath("node", entry.Name(), "store", "engine", "NEREID-FORMAT")
				format := readFile(t, formatPath)
				arguments := append([]string{"node", "restore", "--data-directory", c.getPath("node", entry.Name())}, strings.Fields(restoreFlag)...)
				output := requireSuccess(t, newCommand(t, arguments...))
				restoreFlag, clusterID = restoreIDPattern.FindString(output), regexp.MustCompile(`cluster ([0-9a-f]{16})`).FindStringSubmatch(output)[1]
				require.Equal(t, format, readFile(t, formatPath), "the backup must remain a way back to its release")
			}
			c.control("start", "--mounts", "1")
			require.Contains(t, c.runClient("status"), clusterID)
			require.Equal(t, expected, buildManifest(t, c.getMountPath(0, "")))
			requireFixtureFeatures(t, c, archivePath)
			c.waitForLiveNodes(len(entries))
			c.runClient("fsck")
			staleStores, err := filepath.Glob(c.getPath("node", "*", "stale-*"))
			require.NoError(t, err)
			assert.Empty(t, staleStores)
		})
	}
}
