package acceptance

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// extractPackage builds the Debian package, and returns the directory that holds its files.
func extractPackage(t *testing.T) string {
	outputDirectory, root := t.TempDir(), t.TempDir()
	requireSuccess(t, exec.Command("../../../packaging/build.sh", binaryPath, outputDirectory))
	packages, err := filepath.Glob(filepath.Join(outputDirectory, "nereid_*.deb"))
	require.NoError(t, err)
	require.Len(t, packages, 1)
	requireSuccess(t, exec.Command("dpkg-deb", "--extract", packages[0], root))
	return root
}

func assertRPMHasFiles(t *testing.T, debianRoot string) {
	directory := t.TempDir()
	requireSuccess(t, exec.Command("../../../packaging/build.sh", binaryPath, directory, "rpm"))
	runInDirectory(t, directory+"/root", "cat ../nereid-*.rpm | rpm2archive -n - | tar -x; mv usr/share/zsh/site-functions usr/share/zsh/vendor-completions")
	const listFiles = `(find . ! -type d -printf '%p %m %l\n'; find . -type f -exec cksum {} +) | sort`
	assert.Equal(t, runInDirectory(t, debianRoot, listFiles), runInDirectory(t, directory+"/root", listFiles))
}

func TestPackagedMountHelper(t *testing.T) {
	t.Parallel()
	root := extractPackage(t)
	assertRPMHasFiles(t, root)
	for _, path := range []string{"lib/systemd/system/nereid-node.service", "lib/systemd/system/nereid-mount@.service", "share/bash-completion/completions/nereid"} {
		assert.NotEmpty(t, readFile(t, filepath.Join(root, "usr", path)))
	}
	c := startCluster(t, 3, 1)
	writeFile(t, c.getMountPath(0, "file"), []byte("content"))
	newHelperCommand := func(source, mountPoint, options string) *exec.Cmd {
		t.Cleanup(func() { _ = unix.Unmount(mountPoint, unix.MNT_DETACH) })
		return exec.Command(filepath.Join(root, "usr/sbin/mount.nereid"), source, mountPoint, "-n", "-o", options+",log_file="+filepath.Join(root, "log"))
	}

	writable := t.TempDir()
	assertFailure(t, newHelperCommand("nereid", writable, "rw,size=1"), `unknown mount option "size=1"`)
	assertFailure(t, newHelperCommand("nereid", writable, "memory-target=much"), "expected a non-negative size")
	assertFailure(t, newHelperCommand("absent.toml", writable, "rw"), "absent.toml")
	assertFailure(t, newHelperCommand("host:/export", writable, "rw"), `the source must be "nereid"`)

	requireSuccess(t, newHelperCommand(c.getPath("client.toml"), writable, "rw,_netdev,x-systemd.automount,log_level=warn"))
	writeFile(t, filepath.Join(writable, "other"), []byte("other"))
	assertContent(t, []byte("other"), c.getMountPath(0, "other"))
	assertFailure(t, newHelperCommand(c.getPath("client.toml"), writable, "rw"), "is busy")

	projectPath := t.TempDir()
	require.NoError(t, os.MkdirAll(filepath.Join(writable, "project/results"), 0o755))
	requireSuccess(t, newHelperCommand(c.getPath("client.toml"), projectPath, "subdirectory=/project"))
	assert.DirExists(t, filepath.Join(projectPath, "results"))

	require.NoError(t, os.WriteFile(filepath.Join(writable, "program"), []byte("#!/bin/sh\n"), 0o755))
	readOnly, propagatedPath := createSharedMountPoint(t)
	requireSuccess(t, newHelperCommand("nereid", readOnly, "ro,noexec,config="+c.getPath("client.toml")))
	for _, directory := range []string{readOnly, propagatedPath} {
		assertContent(t, []byte("content"), filepath.Join(directory, "file"))
		assert.ErrorIs(t, os.Remove(filepath.Join(directory, "file")), unix.EROFS)
		assert.ErrorIs(t, unix.Access(filepath.Join(directory, "program"), unix.X_OK), unix.EACCES)
	}
}

// createSharedMountPoint returns a directory whose mounts propagate to another mount namespace, and its path in that namespace.
func createSharedMountPoint(t *testing.T) (mountPoint, propagatedPath string) {
	parent := t.TempDir()
	require.NoError(t, unix.Mount("test", parent, "tmpfs", 0, ""))
	t.Cleanup(func() { assert.NoError(t, unix.Unmount(parent, unix.MNT_DETACH)) })
	require.NoError(t, unix.Mount("", parent, "", unix.MS_SHARED, ""))
	mountPoint = filepath.Join(parent, "mount")
	require.NoError(t, os.Mkdir(mountPoint, 0o755))
	process := exec.Command("sleep", "infinity")
	process.SysProcAttr = &unix.SysProcAttr{Cloneflags: unix.CLONE_NEWNS}
	require.NoError(t, process.Start())
	t.Cleanup(func() {
		assert.NoError(t, process.Process.Kill())
		_ = process.Wait()
	})
	return mountPoint, fmt.Sprintf("/proc/%d/root%s", process.Process.Pid, mountPoint)
}
