package acceptance

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestCopiesKeepACLs(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1)
	assert.Equal(t, "disabled\n", c.runClient("acl", "status"))
	c.runClient("acl", "enable")
	assert.Equal(t, "enabled\n", c.runClient("acl", "status"))
	c.control("kill-mount", "0")
	c.control("start-mount", "0")

	sourcePath, mountedPath := filepath.Join(t.TempDir(), "tree"), c.getMountPath(0, "copies")
	homeDirectory := filepath.Dir(sourcePath)
	runInDirectory(t, sourcePath, `umask 022; chmod 755 ../..; mkdir shared plain; touch shared/small plain/small; mkfifo shared/pipe
		head -c 100000 /dev/urandom | tee shared/large > plain/large; chown -R 1000:1000 ..
		setfacl -R -m u:2000:-,g:3000:rwX shared; setfacl -d -m u:2001:rwx shared; chmod u-w shared/*`)
	runInDirectory(t, mountedPath, "chmod 777 .; setfacl -d -m u:4000:rwx .") // No copy may keep what it inherits.
	listACLs := func(path string) string { return runInDirectory(t, path, "getfacl -n * */*") }
	expected := listACLs(sourcePath)
	assert.Contains(t, expected, "user:2000:---")

	requireSuccess(t, c.newUserCommand(1000, homeDirectory, "cp", "-r", sourcePath, "nereid:/copies/nereid"))
	requireSuccess(t, c.newUserCommand(1000, homeDirectory, "cp", "-r", "nereid:/copies/nereid", sourcePath+"-copy"))
	assert.Equal(t, expected, listACLs(sourcePath+"-copy"))
	runInDirectory(t, mountedPath, "mkdir ../tar; rsync -aA nereid/ ../rsync; cp -a nereid ../cp; tar --acls -C nereid -c . | tar --acls -C ../tar -x")
	for _, name := range []string{"copies/nereid", "rsync", "cp", "tar"} {
		assert.Equal(t, expected, listACLs(c.getMountPath(0, name)), name)
	}

	// Without -r, cp uses the Go client.
	assertFailure(t, c.newUserCommand(2000, homeDirectory, "cp", "nereid:/cp/shared/small", "/dev/null"), "permission denied")
	requireSuccess(t, c.newUserCommand(2002, homeDirectory, "cp", "nereid:/cp/shared/small", "/dev/null"))
	assertFailure(t, c.newUserCommand(2002, homeDirectory, "acl", "enable"), "is not root")
	c.runClient("write", "nereid:/cp/shared/new")
	assert.Contains(t, runInDirectory(t, mountedPath, "getfacl -n ../cp/shared/new"), "mask::rw-")
}
