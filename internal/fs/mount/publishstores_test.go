package mount_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
)

// publishingCalls announce that the file at path, in "top/middle" below root, is complete. Each can be made once.
var publishingCalls = map[string]func(root, path string) error{
	"rename":                func(root, path string) error { return unix.Rename(path, root+"/result") },
	"link":                  func(root, path string) error { return unix.Link(path, root+"/result") },
	"chmod":                 func(_, path string) error { return unix.Chmod(path, 0o444) },
	"chown":                 func(_, path string) error { return unix.Chown(path, 1, 1) },
	"setxattr":              func(_, path string) error { return unix.Setxattr(path, "user.state", []byte("done"), 0) },
	"rename of an ancestor": func(root, _ string) error { return unix.Rename(root+"/top", root+"/result") },
	"exchange as the target": func(root, path string) error {
		return unix.Renameat2(unix.AT_FDCWD, root+"/other", unix.AT_FDCWD, path, unix.RENAME_EXCHANGE)
	},
	"exchange of an ancestor as the target": func(root, _ string) error {
		return unix.Renameat2(unix.AT_FDCWD, root+"/other", unix.AT_FDCWD, root+"/top", unix.RENAME_EXCHANGE)
	},
}

// moveIntoTree moves the file as publishingCalls expect. Another client does that, so the mount cannot know the directory.
func (f *remoteFile) moveIntoTree(t *testing.T) (root string) {
	root = filepath.Dir(f.path)
	require.NoError(t, os.MkdirAll(root+"/top/middle", 0o755))
	require.NoError(t, os.Mkdir(root+"/other", 0o755))
	require.NoError(t, getError(openFileSystem(t, f.cluster).Rename(t.Context(), fs.Credentials{}, getStatus(t, root).Ino, "file", getStatus(t, root+"/top/middle").Ino, "file", 0)))
	f.path = root + "/top/middle/file"
	return root
}

// U4
func TestPublishingCallsCommitStoresFirst(t *testing.T) {
	requireWritableMappings(t)
	for name, publish := range publishingCalls {
		t.Run(name, func(t *testing.T) {
			file := startRemoteFile(t)
			file.write(t, []byte("old"), 0)
			_, mapping := mapForWriting(t, file.path, len("old"))
			root := file.moveIntoTree(t)
			copyInKernel(t, mapping, []byte("new"))
			require.NoError(t, publish(root, file.path))
			data := make([]byte, len("new"))
			require.NoError(t, getError(file.writer.ReadAt(t.Context(), data, 0)))
			require.Equal(t, "new", string(data))
		})
	}
}

// startFileWithLostStores returns a closed file whose writeback has failed. Only its close has reported that, as at an exit.
func startFileWithLostStores(t *testing.T) (file *remoteFile, root string) {
	requireWritableMappings(t)
	file = startRemoteFile(t)
	file.write(t, []byte("old"), 0)
	root = file.moveIntoTree(t)
	descriptor := openDescriptor(t, file.path, unix.O_RDWR)
	mapping, err := unix.Mmap(descriptor, 0, len("old"), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	requireMapped(t, []byte("old"), mapping)
	remote := openFileSystem(t, file.cluster)
	require.NoError(t, remote.SetImmutable(t.Context(), fs.Credentials{}, file.writer.GetInode(), true))
	copyInKernel(t, mapping, []byte("new"))
	require.ErrorIs(t, unix.Close(descriptor), unix.EIO)
	require.NoError(t, unix.Munmap(mapping))
	require.NoError(t, remote.SetImmutable(t.Context(), fs.Credentials{}, file.writer.GetInode(), false))
	return file, root
}

func TestPublishingCallsKeepFailingAfterLostStores(t *testing.T) {
	file, root := startFileWithLostStores(t)
	for range 2 {
		for name, publish := range publishingCalls {
			require.ErrorIs(t, publish(root, file.path), unix.EIO, name)
		}
	}
	require.NoError(t, unix.Rename(root+"/other", root+"/unaffected"))
}

func TestLostStoresStopBlockingARename(t *testing.T) {
	for name, resolve := range map[string]func(t *testing.T, path string){
		"fsync": func(t *testing.T, path string) {
			require.ErrorIs(t, unix.Fsync(openFile(t, path, unix.O_RDONLY)), unix.EIO)
		},
		"rewrite": func(t *testing.T, path string) {
			require.NoError(t, unix.Fsync(openFile(t, path, unix.O_RDWR|unix.O_TRUNC)))
		},
		"deletion": func(t *testing.T, path string) { require.NoError(t, unix.Unlink(path)) },
		"replacement": func(t *testing.T, path string) {
			writeFile(t, path+".new", []byte("new"))
			require.NoError(t, unix.Rename(path+".new", path))
		},
	} {
		t.Run(name, func(t *testing.T) {
			file, root := startFileWithLostStores(t)
			resolve(t, file.path)
			require.NoError(t, unix.Rename(root+"/top", root+"/result"))
		})
	}
}
