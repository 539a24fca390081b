package mount_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/kv/namedsnapshot"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// runWithSnapshots is runOnMounts for a body that calls requestSnapshot.
func runWithSnapshots(t *testing.T, body func(mounts mountPair)) {
	runOnMountsWithFaults(t, mount.Start, func(ctx context.Context, cluster *testcluster.Cluster, _ []string) {
		client := cluster.StartClient()
		fileSystem, catalog := openFileSystemOn(t, client), namedsnapshot.NewCatalog(client.KV)
		for fs.WaitForPath(ctx, client.KV, fs.Credentials{}, "/request") == nil {
			attributes, err := fileSystem.Lookup(ctx, fs.Credentials{}, fs.RootInode, "request")
			require.NoError(t, err)
			request, err := fileSystem.GetXattr(ctx, fs.Credentials{}, attributes.Inode, "user.request")
			require.NoError(t, err)
			switch words := strings.Fields(string(request)); words[0] {
			case "create":
				_, err = catalog.Create(ctx, words[1])
			case "delete":
				err = catalog.Delete(ctx, words[1])
			case "mount":
				startMountWith(t, func(ctx context.Context, config mount.Config) (*mount.Mount, error) {
					config.SnapshotName = words[1]
					return mount.Start(ctx, config)
				}, fileSystem, words[2])
			}
			require.NoError(t, errors.Join(err, fileSystem.Unlink(t.Context(), fs.Credentials{}, fs.RootInode, "request")))
		}
	}, body)
}

// requestSnapshot returns when the process of the mounts has executed request.
func requestSnapshot(t *testing.T, mounts mountPair, request string) {
	path := mounts[0] + "/request"
	writeFile(t, path+".new", nil)
	require.NoError(t, errors.Join(unix.Setxattr(path+".new", "user.request", []byte(request), 0), os.Rename(path+".new", path)))
	waitUntil(t, request, func() bool { return unix.Access(path, unix.F_OK) != nil })
}

func listSortedNames(t *testing.T, path string) (names []string) {
	entries, err := os.ReadDir(path)
	require.NoError(t, err)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}

func TestSnapshotDirectoryServesEveryKindOfRead(t *testing.T) {
	runWithSnapshots(t, func(mounts mountPair) {
		livePath, remotePath := mounts.getPaths("project")
		content := generateBytes(5*mebibyte + 1)
		require.NoError(t, os.MkdirAll(livePath+"/inner", 0o755))
		writeFile(t, livePath+"/inner/file", content)
		require.NoError(t, os.WriteFile(livePath+"/script", []byte("#!/bin/sh\necho old"), 0o755))
		assert.NoDirExists(t, remotePath+"/.snapshots")
		requestSnapshot(t, mounts, "create first")
		writeFile(t, livePath+"/inner/file", []byte("new"))
		require.NoError(t, errors.Join(os.Remove(livePath+"/script"), os.Mkdir(livePath+"/later", 0o755)))
		requestSnapshot(t, mounts, "create second")

		assert.Equal(t, []string{"inner", "later"}, listSortedNames(t, remotePath))
		assert.Equal(t, []string{"first", "second"}, listSortedNames(t, remotePath+"/.snapshots"))
		assert.Equal(t, []string{"second"}, listSortedNames(t, remotePath+"/later/.snapshots"))
		assert.NoDirExists(t, remotePath+"/later/.snapshots/first")
		requireContent(t, remotePath+"/.snapshots/second/inner/file", []byte("new"))
		oldPath := remotePath + "/inner/.snapshots/first/file"
		requireContent(t, oldPath, content)
		assert.Equal(t, getStatus(t, oldPath), getStatus(t, remotePath+"/.snapshots/first/inner/file"))
		assert.NotEqual(t, getStatus(t, oldPath).Ino, getStatus(t, remotePath+"/inner/.snapshots/second/file").Ino)

		mapped, err := unix.Mmap(openFile(t, oldPath, unix.O_RDONLY), 0, len(content), unix.PROT_READ, unix.MAP_SHARED)
		require.NoError(t, err)
		assert.True(t, bytes.Equal(content, mapped))
		require.NoError(t, unix.Munmap(mapped))
		output, err := exec.Command(remotePath + "/.snapshots/first/script").Output()
		require.NoError(t, err)
		assert.Equal(t, "old\n", string(output))

		length, err := unix.CopyFileRange(openFile(t, oldPath, unix.O_RDONLY), new(int64(1)), openFile(t, remotePath+"/copy", unix.O_WRONLY|unix.O_CREAT), nil, 9*mebibyte, 0)
		require.NoError(t, err)
		assert.Equal(t, len(content)-1, length)
		requireContent(t, livePath+"/copy", content[1:])
		require.NoError(t, exec.Command("cp", oldPath, remotePath+"/inner/file").Run())
		requireContent(t, livePath+"/inner/file", content)
	})
}

func TestSnapshotRefusesEveryChange(t *testing.T) {
	runWithSnapshots(t, func(mounts mountPair) {
		separateRoot := filepath.Dir(mounts[0]) + "/separate"
		require.NoError(t, errors.Join(os.Mkdir(mounts[0]+"/directory", 0o755), os.Mkdir(separateRoot, 0o755)))
		writeFile(t, mounts[0]+"/file", []byte("content"))
		requestSnapshot(t, mounts, "create first")
		requestSnapshot(t, mounts, "mount first "+separateRoot)
		assert.Equal(t, getStatus(t, mounts[0]+"/file").Ino, getStatus(t, separateRoot+"/file").Ino)
		getOpenError := func(path string, flags int) error {
			_, err := unix.Open(path, flags, 0o644)
			return err
		}
		for _, root := range []string{mounts[0] + "/.snapshots/first", separateRoot} {
			path, newPath := root+"/file", root+"/new"
			descriptor := openFile(t, path, unix.O_RDONLY)
			for index, err := range []error{
				getOpenError(path, unix.O_WRONLY), getOpenError(path, unix.O_RDONLY|unix.O_TRUNC), getOpenError(newPath, unix.O_CREAT),
				getOpenError(root, unix.O_TMPFILE|unix.O_RDWR), unix.Truncate(path, 0), unix.Chmod(path, 0), unix.Chown(path, 1, 1), unix.Utimes(path, nil),
				unix.Setxattr(path, "user.name", nil, 0), unix.Removexattr(path, "user.name"), unix.Unlink(path), unix.Rmdir(root + "/directory"),
				unix.Mkdir(newPath, 0), unix.Mkfifo(newPath, 0), unix.Symlink("target", newPath), unix.Link(path, newPath), unix.Rename(path, newPath),
				unix.Flock(descriptor, unix.LOCK_EX),
			} {
				assert.ErrorIs(t, err, unix.EROFS, "change %d in %s", index, root)
			}
			assert.NoError(t, errors.Join(unix.Flock(descriptor, unix.LOCK_SH), unix.Fsync(descriptor), unix.Statfs(path, new(unix.Statfs_t))))
			requireContent(t, path, []byte("content"))
		}
		index := mounts[0] + "/.snapshots"
		for _, err := range []error{
			unix.Rmdir(index), unix.Rename(index, index+"2"), unix.Rmdir(index + "/first"), unix.Mkdir(index+"/second", 0), unix.Chmod(index, 0),
			unix.Rename(index+"/first/file", mounts[0]+"/new"), unix.Rename(mounts[0]+"/file", index+"/first/new"),
		} {
			assert.ErrorIs(t, err, unix.EROFS)
		}
		assert.ErrorIs(t, unix.Link(index+"/first/file", mounts[0]+"/new"), unix.EXDEV)
	})
}

func TestRealEntryReplacesSnapshotDirectory(t *testing.T) {
	runWithSnapshots(t, func(mounts mountPair) {
		path, remotePath := mounts.getPaths(".snapshots")
		writeFile(t, mounts[0]+"/file", nil)
		require.NoError(t, os.MkdirAll(mounts[0]+"/imported/.snapshots/real", 0o755))
		requestSnapshot(t, mounts, "create first")
		assert.Equal(t, []string{"real"}, listSortedNames(t, mounts[1]+"/imported/.snapshots"))
		assert.Equal(t, []string{"real"}, listSortedNames(t, remotePath+"/first/imported/.snapshots"))
		require.NoError(t, os.MkdirAll(mounts[0]+"/later/.snapshots/real", 0o755))

		// mkdir -p calls mkdir for each component.
		output, _ := exec.Command("mkdir", "-p", path+"/first/new").CombinedOutput()
		require.Contains(t, string(output), "Read-only file system")

		require.NoError(t, exec.Command("mv", "-T", mounts[0]+"/later/.snapshots", path).Run())
		for _, path := range []string{path, remotePath} {
			assert.Equal(t, []string{"real"}, listSortedNames(t, path))
		}
		require.NoError(t, os.RemoveAll(remotePath))
		assert.FileExists(t, path+"/first/file")
	})
}

func TestSnapshotKeepsPermissionsOfItsTime(t *testing.T) {
	runWithSnapshots(t, func(mounts mountPair) {
		root := mounts[0]
		require.NoError(t, errors.Join(os.Mkdir(root+"/private", 0o700), os.Mkdir(root+"/private/inner", 0o755), os.WriteFile(root+"/secret", nil, 0o600)))
		writeFile(t, root+"/private/inner/file", nil)
		writeFile(t, root+"/public", nil)
		requestSnapshot(t, mounts, "create first")
		require.NoError(t, errors.Join(os.Chmod(root+"/private", 0o755), os.Chmod(root+"/secret", 0o644), os.Chmod(root+"/public", 0o600)))
		requireContent(t, root+"/private/inner/.snapshots/first/file", nil)
		runAsUser(t, 1000, nil, func() {
			for path, expectedError := range map[string]error{
				"/.snapshots/first/public": nil, "/.snapshots/first/secret": unix.EACCES,
				"/private/.snapshots/first/inner/file": unix.EACCES, "/private/inner/.snapshots/first/file": unix.EACCES,
			} {
				_, err := os.ReadFile(root + path)
				assert.ErrorIs(t, err, expectedError, path)
			}
		})
	})
}

func TestHandlesOfDeletedSnapshotAreStale(t *testing.T) {
	runWithSnapshots(t, func(mounts mountPair) {
		root := mounts[1] + "/.snapshots/reused"
		writeFile(t, mounts[0]+"/file", []byte("old"))
		requestSnapshot(t, mounts, "create other")
		requestSnapshot(t, mounts, "create reused")
		file, directory := openFile(t, root+"/file", unix.O_RDONLY), openFile(t, root, unix.O_RDONLY)
		assert.Equal(t, "old", string(readAt(t, file, 3, 0)))
		requestSnapshot(t, mounts, "delete reused")
		assert.ErrorIs(t, unix.Access(mounts[0]+"/.snapshots/reused", unix.F_OK), unix.ENOENT)
		writeFile(t, mounts[0]+"/file", []byte("new"))
		requestSnapshot(t, mounts, "create reused")
		requireContent(t, root+"/file", []byte("new"))

		_, err := unix.Getdents(directory, make([]byte, 4096))
		assert.ErrorIs(t, err, unix.ESTALE)
		waitUntil(t, "the cached pages and attributes have expired", func() bool {
			_, err := unix.Pread(file, make([]byte, 1), 0)
			return errors.Is(err, unix.ESTALE) && errors.Is(unix.Fstat(file, new(unix.Stat_t)), unix.ESTALE)
		})
	})
}

// A closed client fails as one whose credential is revoked.
func TestMountWithoutAccessDropsSnapshotPages(t *testing.T) {
	requireFUSE(t)
	cluster, mountPoint := testcluster.Start(t, testcluster.Config{NodeCount: 3, RunsMaintenance: true}), createMountPoint(t)
	client := cluster.StartClient()
	fileSystem := openFileSystemOn(t, client)
	startMount(t, fileSystem, mountPoint)
	writeFile(t, mountPoint+"/file", []byte("content"))
	_, err := namedsnapshot.NewCatalog(client.KV).Create(t.Context(), "first")
	require.NoError(t, err)
	file := openFile(t, mountPoint+"/.snapshots/first/file", unix.O_RDONLY)
	require.Equal(t, "content", string(readAt(t, file, len("content"), 0)))
	client.RPC.Close()
	waitUntil(t, "the cached pages are dropped", func() bool { return errors.Is(getError(unix.Pread(file, make([]byte, 1), 0)), unix.EIO) })
}
