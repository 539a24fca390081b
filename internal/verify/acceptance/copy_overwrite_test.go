package acceptance

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestCopyOntoAnExistingFileKeepsItsPermissions(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1)
	c.runClient("acl", "enable")
	c.control("kill-mount", "0")
	c.control("start-mount", "0")
	homeDirectory := t.TempDir()
	runInDirectory(t, homeDirectory, "chmod 755 .. .")
	runInDirectory(t, c.getPath(), "chmod 755 .. . mnt")
	runInDirectory(t, c.getMountPath(0, ""), "printf new > source; chmod 644 source")

	for argument, path := range map[string]string{
		"nereid:/cluster": c.getMountPath(0, "cluster"), c.getMountPath(0, "mounted"): c.getMountPath(0, "mounted"), homeDirectory + "/local": homeDirectory + "/local",
	} {
		runInDirectory(t, path, `umask 022; chmod 777 .; echo previous | tee denying private setuid readonly foreign shared
			chown 1000:1000 denying private setuid readonly; chmod 600 private; chmod 4755 setuid; chmod 444 readonly; chmod 666 shared
			setfacl -m u:2000:- denying; setfacl -d -m u:3000:rwx .`)
		expectedPermissions := runInDirectory(t, path, "getfacl -n *")
		for _, name := range []string{"denying", "private"} {
			requireSuccess(t, c.newUserCommand(1000, homeDirectory, "cp", "nereid:/source", argument+"/"+name))
			assertContent(t, []byte("new"), path+"/"+name)
		}
		for _, name := range []string{"readonly", "foreign"} {
			assertFailure(t, c.newUserCommand(1000, homeDirectory, "cp", "nereid:/source", argument+"/"+name), "permission denied")
			assertContent(t, []byte("previous\n"), path+"/"+name)
		}
		if command := c.newUserCommand(1000, homeDirectory, "cp", "nereid:/source", argument+"/shared"); filepath.Base(path) == "local" {
			assertFailure(t, command, "cannot keep its owner 0")
			assertContent(t, []byte("previous\n"), path+"/shared")
		} else {
			requireSuccess(t, command)
			assertContent(t, []byte("new"), path+"/shared")
		}
		for _, name := range []string{"denying", "setuid", "readonly"} {
			c.runClient("cp", "nereid:/source", argument+"/"+name)
			assertContent(t, []byte("new"), path+"/"+name)
		}
		assert.Equal(t, expectedPermissions, runInDirectory(t, path, "getfacl -n $(ls -A)"), argument)

		requireSuccess(t, c.newUserCommand(1000, homeDirectory, "cp", "nereid:/source", argument+"/setuid"))
		assert.Equal(t, "755\n", runInDirectory(t, path, "stat -c %a setuid"), argument)
	}

	// Only the owner of a local file can detect its writers.
	runInDirectory(t, c.getMountPath(0, ""), "printf newer > source; chown 1000:1000 source")
	assertFailure(t, c.newUserCommand(1000, homeDirectory, "cp", "-r", "--update", "nereid:/source", homeDirectory+"/local/foreign"), "could lose a concurrent change")
	assertContent(t, []byte("previous\n"), homeDirectory+"/local/foreign")
}
