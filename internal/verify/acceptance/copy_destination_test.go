package acceptance

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/verify/knownbug"
)

func checkSymlinksInDestination(t *testing.T, c *cluster, localPath, argument, mountedPath string) {
	runInDirectory(t, mountedPath+"/source", "mkdir results; echo new | tee file dangling results/file")
	for destination, path := range map[string]string{argument + "/destination": mountedPath + "/destination", localPath: localPath} {
		runInDirectory(t, path, `mkdir output other; echo previous | tee target other/file
			ln -s ../target output/file; ln -s ../absent output/dangling; ln -s ../other output/results; ln -s target named; ln -s output alias`)
		c.runClient("cp", "-r", argument+"/source/file", destination+"/alias")
		c.runClient("cp", "-r", argument+"/source/dangling", destination+"/output/")
		c.runClient("cp", "-r", argument+"/source/file", destination+"/named")
		assertFailure(t, c.newClientCommand(nil, "cp", "-r", argument+"/source/results", destination+"/output/"), "not a directory")
		assert.Equal(t, "new\nnew\nnew\nprevious\nprevious\n", runInDirectory(t, path, "cat output/file output/dangling named target other/file"))
		assert.Equal(t, "./alias\n./output/results\n", runInDirectory(t, path, "find . -type l | sort"))
	}
}

func TestRecursiveCopyBelowDefaultACLWithoutOwnerBits(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1)
	c.runClient("acl", "enable")
	c.control("kill-mount", "0")
	c.control("start-mount", "0")
	homeDirectory := t.TempDir()
	runInDirectory(t, homeDirectory, "chmod 755 .. .")
	runInDirectory(t, c.getPath(), "chmod 755 .. . mnt")
	sourcePath := c.getMountPath(0, "source")
	runInDirectory(t, sourcePath, "mkdir -p outer/inner; echo content > outer/inner/file; chown -R 1000:1000 .")
	expectedPermissions := runInDirectory(t, sourcePath, "getfacl -Rn outer")

	for argument, path := range map[string]string{
		"nereid:/cluster": c.getMountPath(0, "cluster"), c.getMountPath(0, "mounted"): c.getMountPath(0, "mounted"), homeDirectory + "/local": homeDirectory + "/local",
	} {
		runInDirectory(t, path, "chown 1000:1000 .; setfacl -d -m u::rw,g::rw,o::- .")
		requireSuccess(t, c.newUserCommand(1000, homeDirectory, "cp", "-r", "--update", "nereid:/source", argument))
		assertContent(t, []byte("content\n"), path+"/outer/inner/file")
		assert.Equal(t, expectedPermissions, runInDirectory(t, path, "getfacl -Rn outer"))
		entries, err := os.ReadDir(path)
		require.NoError(t, err)
		assert.Len(t, entries, 1)
	}
}

func TestRecursiveCopyCreatesRealSnapshotsDirectoryInMount(t *testing.T) {
	t.Parallel()
	c, sourcePath := startCluster(t, 3, 1), t.TempDir()
	runInDirectory(t, sourcePath, "mkdir .snapshots; echo content > .snapshots/file")
	c.runClient("cp", "-r", sourcePath, "nereid:/cluster")
	assertContent(t, []byte("content\n"), c.getMountPath(0, "cluster/.snapshots/file"))
	runInDirectory(t, c.getMountPath(0, "mounted"), "true")
	c.runClient("snapshot", "create", "first")
	knownbug.ExpectFailure(t, "T557", func() error {
		_, err := c.driver.RunCommand(nil, "cp", "-r", sourcePath, c.getMountPath(0, "mounted"))
		return err
	})
}
