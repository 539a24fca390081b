package mount_test

import (
	"sync"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// removalInterceptor runs a hook between the kernel's lookups and its rmdir or rename.
type removalInterceptor struct {
	fuse.RawFileSystem
	beforeRemoval func()
}

func (i removalInterceptor) Rmdir(cancel <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	i.beforeRemoval()
	return i.RawFileSystem.Rmdir(cancel, header, name)
}

func (i removalInterceptor) Rename(cancel <-chan struct{}, input *fuse.RenameIn, oldName, newName string) fuse.Status {
	i.beforeRemoval()
	return i.RawFileSystem.Rename(cancel, input, oldName, newName)
}

func TestDirectoryThatMovesDuringItsRemovalStaysUsable(t *testing.T) {
	requireFUSE(t)
	for name, remove := range map[string]func(mountPoint string) error{
		"rmdir":  func(mountPoint string) error { return unix.Rmdir(mountPoint + "/victim") },
		"rename": func(mountPoint string) error { return unix.Rename(mountPoint+"/source", mountPoint+"/victim") },
	} {
		t.Run(name, func(t *testing.T) {
			fileSystem := openFileSystem(t, testcluster.Start(t, testcluster.Config{NodeCount: 3}))
			exchangeRemotely := sync.OnceFunc(func() {
				_, err := fileSystem.Rename(t.Context(), fs.Credentials{}, fs.RootInode, "victim", fs.RootInode, "spare", fs.RenameExchange)
				assert.NoError(t, err)
			})
			mountPoint := mount.StartIntercepted(t, fileSystem, func(handler fuse.RawFileSystem) fuse.RawFileSystem {
				return removalInterceptor{handler, exchangeRemotely}
			})
			for _, name := range []string{"source", "victim", "spare"} {
				require.NoError(t, unix.Mkdir(mountPoint+"/"+name, 0o755))
			}
			moved := openFile(t, mountPoint+"/victim", unix.O_RDONLY|unix.O_DIRECTORY)

			require.NoError(t, remove(mountPoint))
			require.NoError(t, unix.Mkdirat(moved, "child", 0o755))
			require.DirExists(t, mountPoint+"/spare/child")
		})
	}
}
