package acceptance

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func runInDirectory(t *testing.T, directory, script string) string {
	t.Helper()
	return requireSuccess(t, exec.Command("sh", "-ec", `mkdir -p "$1"; cd "$1"; `+script, "sh", directory))
}

func checkUpdateKeepsPermissions(t *testing.T, c *cluster, localPath, clusterPath, mountedPath string) {
	runInDirectory(t, localPath, "umask 022; mkdir private incomplete; touch file private/removed")
	c.runClient("cp", "-r", localPath, clusterPath)
	runInDirectory(t, mountedPath, "rm private/removed; chmod 700 private; chmod 600 file; chmod 1700 incomplete; touch -a -d @2100000000.000001700 incomplete")
	c.runClient("cp", "-r", "--update", localPath, clusterPath)
	assert.Contains(t, runInDirectory(t, mountedPath, "stat --printf '%a,' private file incomplete private/removed"), "700,600,755,644,")

	runInDirectory(t, mountedPath, "mkdir -m 700 recreated")
	c.runClient("snapshot", "create", "private")
	defer c.runClient("snapshot", "delete", "private")
	runInDirectory(t, mountedPath, "rmdir recreated; mkdir recreated; chmod 755 private recreated")
	c.runClient("cp", "-r", "--update", clusterPath+"/.snapshots/private", clusterPath)
	assert.Contains(t, runInDirectory(t, mountedPath, "stat --printf '%a,' private recreated"), "755,755,")
}

func checkSplitLinks(t *testing.T, c *cluster, localPath, clusterPath, mountedPath string) {
	runInDirectory(t, localPath, "umask 022; echo data > a; ln a b; echo data > c; ln c ../outside-c")
	c.runClient("cp", "-r", localPath, clusterPath)
	require.NoError(t, os.Link(mountedPath+"/c", mountedPath+"-outside"))
	runInDirectory(t, localPath, "cp -a b new; mv new b; ln a ../outside-a; ln b ../outside-b; chmod 600 c")
	c.runClient("cp", "-r", localPath, clusterPath)
	assert.Contains(t, runInDirectory(t, mountedPath, `stat --printf '%h:%a,' a b c "$1-outside"`), "1:644,1:644,1:600,1:644,")
}

func checkSnapshotDirectoryRefusal(t *testing.T, c *cluster, localPath, _, _ string) {
	homeDirectory := filepath.Dir(localPath)
	runInDirectory(t, homeDirectory, "chmod 755 ..; mkdir tree; touch tree/file; chown -R 1000:1000 .")
	for _, arguments := range [][]string{{"cp", "-r", localPath}, {"cp", "-r", localPath + "/file"}, {"cp", localPath + "/file"}} {
		assertFailure(t, c.newUserCommand(1000, homeDirectory, append(arguments, "nereid:/.snapshots")...), "operation not permitted")
	}
}

func checkShardsOfReadOnlyDirectories(t *testing.T, c *cluster, localPath, clusterPath, _ string) {
	homeDirectory := filepath.Dir(localPath)
	runInDirectory(t, homeDirectory, `chmod 755 ..; for index in $(seq 20); do mkdir -p tree/$index
		for name in a b c; do head -c 200000 /dev/urandom > tree/$index/$name; done; done; chmod 555 tree/*; chown -R 1000:1000 .`)
	c.runClient("cp", "-r", localPath, clusterPath)
	var commands []*exec.Cmd
	for index := range 3 {
		commands = append(commands, c.newUserCommand(1000, homeDirectory, "cp", "-r", "--shard", fmt.Sprint(index+1, "/3"), clusterPath, localPath+"-copy"))
	}
	for _, command := range commands {
		command.Stderr = t.Output()
		require.NoError(t, command.Start())
	}
	for _, command := range commands {
		assert.NoError(t, command.Wait())
	}
	requireTree(t, describeWholeTree(t, localPath), localPath+"-copy")
}

func checkChangesOfASnapshot(t *testing.T, c *cluster, localPath, clusterPath, _ string) {
	runInDirectory(t, localPath, "mkdir directory; touch file")
	c.runClient("cp", "-r", localPath, clusterPath)
	c.runClient("snapshot", "create", "frozen")
	defer c.runClient("snapshot", "delete", "frozen")
	snapshotPath, filePath := clusterPath+"/.snapshots/frozen", localPath+"/file"
	for _, arguments := range [][]string{
		{"rm", snapshotPath + "/file"}, {"rm", "-r", snapshotPath + "/directory"}, {"rm", "-r", snapshotPath}, {"write", snapshotPath + "/file"},
		{"cp", filePath, snapshotPath + "/new"}, {"cp", filePath, snapshotPath + "/directory/"}, {"cp", "-r", localPath, snapshotPath + "/new"},
	} {
		assertFailure(t, c.newClientCommand(nil, arguments...), "read-only file system")
	}
	assertFailure(t, c.newClientCommand(nil, "rm", clusterPath+"/.snapshots/absent/file"), "no such file")
}
