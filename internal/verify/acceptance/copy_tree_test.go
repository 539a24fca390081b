package acceptance

import (
	"encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

func (c *cluster) copyInShards(source, destination string) {
	const shardCount = 3
	var shards errgroup.Group
	for index := range shardCount {
		shards.Go(func() error {
			_, err := c.driver.RunCommand(nil, "cp", "-r", "--shard", fmt.Sprintf("%d/%d", index+1, shardCount), source, destination)
			return err
		})
	}
	require.NoError(c.t, shards.Wait())
}

func TestRecursiveCopy(t *testing.T) {
	t.Parallel()
	for _, form := range []string{"cluster", "mount"} {
		t.Run(form, func(t *testing.T) {
			t.Parallel()
			started := startCluster(t, 3, 2)
			runInDirectory(t, started.getPath(), "chmod 755 .. . mnt")
			require.NoError(t, os.Chmod(filepath.Dir(t.TempDir()), 0o755))
			checks := map[string]commandCheck{
				"migration": checkMigration, "destinations": checkTreeDestinations, "overwrites": checkOverwrites, "refusals": checkCopyRefusals,
				"fragmented": checkFragmentedCopy, "unprivileged": checkUnprivilegedCopy, "removal": checkRemoval, "read-only": checkChangesOfASnapshot,
				"update": checkUpdateKeepsPermissions, "links": checkSplitLinks, "index": checkSnapshotDirectoryRefusal, "shards": checkShardsOfReadOnlyDirectories,
				"recreated": checkUndeleteIntoRecreatedDirectory, "in-place": checkUpdateOverwritesInPlace, "unchanged": checkUpdateFailsWithoutEffect,
				"flags": checkImmutableFlagAndAccessTimes, "shorter": checkWriteOfShorterInput, "aliases": checkUndeleteThroughAnotherPath,
				"readers": checkUndeleteAdmitsNoReader, "unjoinable": checkUndeleteOfLinksThatCannotJoin, "setgid": checkUpdateKeepsSetGroupIDBit,
				"sticky": checkUndeleteKeepsDirectoryWithIncompleteMode, "resumed": checkUpdateCompletesImmutableFlag, "subdirectory": checkUndeleteThroughSubdirectoryMounts,
				"programs": checkUpdateKeepsPrograms, "symlinks": checkSymlinksInDestination, "forms": checkShardsWithDifferentSnapshotPaths,
			}
			for name, check := range checks {
				if form == "mount" {
					checks[name] = func(t *testing.T, c *cluster, localPath, _, mountedPath string) {
						check(t, c, localPath, mountedPath, mountedPath)
					}
				}
			}
			runSubtests(t, started, checks)
			started.runClient("fsck")
		})
	}
}

// checkMigration follows docs/backups.md.
func checkMigration(t *testing.T, c *cluster, localPath, clusterPath, mountedPath string) {
	generateTree(t, localPath, 1, 150)
	c.copyInShards(localPath, clusterPath)
	requireTree(t, describeWholeTree(t, localPath), mountedPath)
	assert.Regexp(t, `^0 copied, \d+ skipped, 0 failed, 0 B`, c.runClient("cp", "-r", localPath, clusterPath))

	writeFile(t, localPath+"/added", []byte("added"))
	require.NoError(t, os.Chown(localPath+"/large", -1, 7))
	require.NoError(t, unix.Setxattr(localPath+"/large", "user.added", []byte("value"), 0))
	assert.Regexp(t, `^1 copied, \d+ skipped, 0 failed, 5 B`, c.runClient("cp", "-r", "--verify", localPath, clusterPath))
	requireTree(t, describeWholeTree(t, localPath), mountedPath)
	require.NoError(t, os.Chown(localPath+"/large", 7, 7))
	assert.Regexp(t, `^1 copied, \d+ skipped, 0 failed, 9.0 MiB`, c.runClient("cp", "-r", localPath, clusterPath))
	expected := describeWholeTree(t, localPath)
	requireTree(t, expected, mountedPath)

	c.runClient("cp", "-r", clusterPath, clusterPath+"-copy")
	c.copyInShards(clusterPath+"-copy", localPath+"-copy")
	requireTree(t, expected, localPath+"-copy")

	require.NoError(t, os.Remove(localPath+"/added"))
	requireSuccess(t, exec.Command("rsync", "-r", "--delete", "--existing", "--ignore-existing", localPath+"/", mountedPath+"/"))
	c.runClient("cp", "-r", "--verify", localPath, clusterPath)
	requireTree(t, describeWholeTree(t, localPath), mountedPath)
}

func checkTreeDestinations(t *testing.T, c *cluster, localPath, clusterPath, mountedPath string) {
	require.NoError(t, os.Mkdir(localPath, 0o755))
	writeFile(t, localPath+"/file", []byte("content"))
	for range 2 {
		c.runClient("cp", "-r", localPath, clusterPath)
		require.NoDirExists(t, mountedPath+"/tree")
	}
	c.runClient("cp", "-r", localPath+"/.", clusterPath+"/")
	require.NoDirExists(t, mountedPath+"/tree")
	c.runClient("cp", "-r", localPath, clusterPath+"/")
	c.runClient("cp", "-r", localPath+"/file", clusterPath+"/renamed")
	c.runClient("cp", "-r", clusterPath+"/renamed", localPath)
	for _, path := range []string{mountedPath + "/file", mountedPath + "/tree/file", mountedPath + "/renamed", localPath + "/renamed"} {
		assertContent(t, []byte("content"), path)
	}
	for _, source := range []string{clusterPath, mountedPath} {
		assertFailure(t, c.newClientCommand(nil, "cp", "-r", source, clusterPath+"/tree/inner"), "cannot be copied into itself")
	}
	assertFailure(t, c.newClientCommand(nil, "cp", "-r", localPath, clusterPath+"/absent/"), "no such file")
	assertFailure(t, c.newClientCommand(nil, "cp", "-r", localPath, clusterPath+"/file"), "not a directory")
	assertFailure(t, c.newClientCommand(nil, "cp", "-r", localPath+"/absent", clusterPath), "no such file")
	assertFailure(t, c.newClientCommand(nil, "cp", "-r", "--shard", "0/3", localPath, clusterPath), "expected 1 to 3")
	assertFailure(t, c.newClientCommand(nil, "cp", "-r", "--jobs", "0", localPath, clusterPath), "the number of jobs is 0")
	assertFailure(t, c.newClientCommand(nil, "cp", "--verify", localPath, clusterPath), "--verify needs -r")
}

func checkOverwrites(t *testing.T, c *cluster, localPath, clusterPath, mountedPath string) {
	writeVersion := func(path, content string, unixSeconds int64) {
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
		writeFile(t, path, []byte(content))
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Unix(unixSeconds, 0)))
	}
	for name, unixSeconds := range map[string]int64{"/older": 1, "/equal": 2, "/newer": 3} {
		writeVersion(localPath+name, "source", 2)
		writeVersion(mountedPath+name, "former", unixSeconds)
	}
	copyAndRead := func(flag string) string {
		c.runClient("cp", "-r", flag, localPath, clusterPath)
		return fmt.Sprintf("%s %s %s", readFile(t, mountedPath+"/older"), readFile(t, mountedPath+"/equal"), readFile(t, mountedPath+"/newer"))
	}
	assert.Equal(t, "source former former", copyAndRead("--update"))
	assert.Equal(t, "source former source", copyAndRead("--quiet"))
	assert.Equal(t, "source source source", copyAndRead("--verify"))
}

func checkCopyRefusals(t *testing.T, c *cluster, localPath, clusterPath, mountedPath string) {
	require.NoError(t, os.MkdirAll(localPath+"/directory", 0o755))
	for _, name := range []string{"/plain", "/shared", "/directory/file"} {
		writeFile(t, localPath+name, nil)
	}
	// Version 2, and then the tag, the permissions and the ID of the owner, user 1000, the group, the mask and the others.
	acl, err := binary.Append(nil, binary.LittleEndian, []uint32{2, 1 | 6<<16, 0, 2 | 6<<16, 1000, 4, 0, 16 | 6<<16, 0, 32, 0})
	require.NoError(t, err)
	require.NoError(t, unix.Setxattr(localPath+"/shared", "system.posix_acl_access", acl, 0))
	expectedCause := "the cluster stores no ACL before 'nereid acl enable'"
	if clusterPath == mountedPath {
		expectedCause = "the destination stores no ACL, as a mount from before 'nereid acl enable'"
	}
	assertFailure(t, c.newClientCommand(nil, "cp", "-r", localPath, clusterPath), localPath+`/shared": `+expectedCause)
	assert.FileExists(t, mountedPath+"/plain")
	assert.NoFileExists(t, mountedPath+"/shared")
	c.runClient("cp", "-r", "--omit-xattr", "system.*", localPath, clusterPath)
	assert.FileExists(t, mountedPath+"/shared")

	outputPath, outsidePath := t.TempDir(), t.TempDir()
	require.NoError(t, os.Symlink(outsidePath, outputPath+"/directory"))
	require.NoError(t, os.Mkdir(outputPath+"/plain", 0o755))
	assertFailure(t, c.newClientCommand(nil, "cp", "-r", clusterPath, outputPath), "2 of its paths failed")
	assert.NoFileExists(t, outsidePath+"/file")
}

// checkFragmentedCopy copies so many intervals that they take two transactions.
func checkFragmentedCopy(t *testing.T, c *cluster, localPath, clusterPath, mountedPath string) {
	const intervalCount, pageBytes = 2100, 4096
	file, err := os.Create(localPath)
	require.NoError(t, err)
	defer file.Close()
	for index := range int64(intervalCount) {
		_, err := file.WriteAt(generateBytes(pageBytes), index*3*pageBytes)
		require.NoError(t, err)
	}
	c.runClient("cp", "-r", localPath, clusterPath)
	assertContent(t, readFile(t, localPath), mountedPath)
	var status unix.Stat_t
	require.NoError(t, unix.Stat(mountedPath, &status))
	assert.EqualValues(t, intervalCount*pageBytes, status.Blocks*512)
}

// newUserCommand is newClientCommand for userID, who gets a copy of the program and of the credential in homeDirectory.
func (c *cluster) newUserCommand(userID uint32, homeDirectory string, arguments ...string) *exec.Cmd {
	requireSuccess(c.t, exec.Command("install", "-m", "700", "-o", fmt.Sprint(userID), binaryPath, c.getPath("client.toml"), c.getPath("credential.pem"), homeDirectory))
	command := c.newClientCommand(nil, append(arguments, "--config", homeDirectory+"/client.toml", "--credential", homeDirectory+"/credential.pem")...)
	command.Path, command.SysProcAttr = homeDirectory+"/nereid", &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: userID, Gid: userID}}
	return command
}

func checkUnprivilegedCopy(t *testing.T, c *cluster, localPath, clusterPath, mountedPath string) {
	const userID = 1000
	homeDirectory := filepath.Dir(localPath)
	requireSuccess(t, exec.Command("sh", "-ec", `mkdir -p "$2" "$1/tree/sealed"; cd "$1"; chmod 755 ..
		echo small > tree/sealed/small; head -c 100000 /dev/urandom > tree/sealed/large; chmod -R a-w tree; chown -R 1000:1000 . "$2"`, "sh", homeDirectory, mountedPath))
	for round := range 2 {
		addedPath := fmt.Sprint(localPath, "/sealed/added", round)
		writeFile(t, addedPath, nil)
		require.NoError(t, os.Chown(addedPath, userID, userID))
		require.NoError(t, unix.Setxattr(localPath+"/sealed/small", "user.round", []byte{byte(round)}, 0))
		requireSuccess(t, c.newUserCommand(userID, homeDirectory, "cp", "-r", localPath, clusterPath+"/"))
		requireSuccess(t, c.newUserCommand(userID, homeDirectory, "cp", "-r", clusterPath+"/tree", localPath+"-copy"))
		requireTree(t, describeWholeTree(t, localPath), localPath+"-copy")
	}
	writeFile(t, localPath+"/foreign", nil)
	expectedCause := "user 1000 may not give"
	if clusterPath == mountedPath {
		expectedCause = "set owner 0:0: operation not permitted"
	}
	assertFailure(t, c.newUserCommand(userID, homeDirectory, "cp", "-r", localPath, clusterPath+"/"), `/foreign": `+expectedCause)
	assertFailure(t, c.newUserCommand(userID, homeDirectory, "rm", "-r", clusterPath+"/tree"), "permission denied")
}

func checkRemoval(t *testing.T, c *cluster, _, clusterPath, mountedPath string) {
	generateTree(t, mountedPath, 2, 60)
	assertFailure(t, c.newClientCommand(nil, "rm", clusterPath), "is a directory, which needs -r")
	for _, path := range []string{"nereid:/", "//", clusterPath + "/..", clusterPath + "/./"} {
		assertFailure(t, c.newClientCommand(nil, "rm", "-r", clusterPath, path), "cannot be removed")
	}
	assertFailure(t, c.newClientCommand(nil, "rm", "-r", "/"+filepath.Base(clusterPath)), `must start with "nereid:"`)
	assertFailure(t, c.newClientCommand(nil, "rm", clusterPath+"/large/"), "not a directory")
	require.NoError(t, os.Symlink(".", mountedPath+"/link"))
	assertFailure(t, c.newClientCommand(nil, "rm", clusterPath+"/link/"), "needs -r")
	c.runClient("rm", "-r", clusterPath+"/link/")
	c.runClient("rm", clusterPath+"/large")
	assert.NoFileExists(t, mountedPath+"/large")
	assertFailure(t, c.newClientCommand(nil, "rm", "-r", clusterPath+"/large", clusterPath), "no such file")
	assert.NoDirExists(t, mountedPath)
}
