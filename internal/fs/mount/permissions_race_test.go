package mount_test

import (
	"os"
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

// The concurrent calls make the kernel discard the replies that carry the new mode.
func TestRemoteChmodDecidesNextCheck(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		writeFile(t, mounts[0]+"/file", nil)
		require.NoError(t, os.Mkdir(mounts[0]+"/directory", 0o755))
		writer := openFile(t, mounts[1]+"/file", unix.O_WRONLY)
		defer repeatInBackground(t, func() { writeAt(t, writer, []byte("data"), 0) })()
		for _, name := range []string{"file", "directory"} {
			ownerPath, userPath := mounts.getPaths(name)
			descriptor := openFile(t, userPath, unix.O_PATH)
			for range 2 {
				defer repeatInBackground(t, func() { assert.NoError(t, unix.Fstat(descriptor, new(unix.Stat_t))) })()
			}
			for range 50 {
				for mode, expectedError := range map[uint32]error{0o700: unix.EACCES, 0o755: nil} {
					require.NoError(t, unix.Chmod(ownerPath, mode))
					runAsUser(t, testUserID, nil, func() {
						assert.Equal(t, expectedError, unix.Faccessat2(descriptor, "", unix.R_OK, unix.AT_EMPTY_PATH), "%s of mode %o", name, mode)
						assert.Equal(t, expectedError, openAndCall(unix.O_RDONLY, nil)(userPath), "%s of mode %o", name, mode)
					})
				}
			}
		}
	})
}

// The kernel checks fchmod against its cached owner, without a request.
func TestFormerOwnerCannotChangeMode(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		rootPath, userPath := mounts.getPaths("file")
		var descriptor int
		runAsUser(t, testUserID, nil, func() { descriptor = openFile(t, userPath, unix.O_RDWR|unix.O_CREAT) })
		require.NoError(t, os.Chown(rootPath, 0, 0))
		runAsUser(t, testUserID, nil, func() { assert.ErrorIs(t, unix.Fchmod(descriptor, 0o777), unix.EPERM) })
	})
}

func TestDeniedLookupKeepsWorkingDirectory(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		path := mounts[0] + "/private/job"
		require.NoError(t, os.MkdirAll(path, 0o700))
		require.NoError(t, unix.Chdir(path))
		runAsUser(t, testUserID, nil, func() { assert.ErrorIs(t, unix.Stat(path, new(unix.Stat_t)), unix.EACCES) })
		directory, err := unix.Getwd()
		require.NoError(t, err)
		require.Equal(t, path, directory)
	})
}

// createInterceptor runs a hook between the kernel's checks and its CREATE request.
type createInterceptor struct {
	fuse.RawFileSystem
	beforeCreate func()
}

func (i createInterceptor) Create(cancel <-chan struct{}, input *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	i.beforeCreate()
	return i.RawFileSystem.Create(cancel, input, name, out)
}

func TestCreateRespectsChangeAfterKernelCheck(t *testing.T) {
	requireFUSE(t)
	for name, changeRemotely := range map[string]func(*fs.FileSystem) error{
		"chmod of the directory": func(fileSystem *fs.FileSystem) error {
			return getError(fileSystem.SetAttributes(t.Context(), fs.Credentials{}, fs.RootInode, fs.AttributeChanges{Mode: new(uint32(0o755))}))
		},
		"creation of a private file": func(fileSystem *fs.FileSystem) error {
			return getError(fileSystem.MakeNode(t.Context(), fs.Credentials{}, fs.RootInode, "file", 0o600, 0))
		},
	} {
		t.Run(name, func(t *testing.T) {
			fileSystem := openFileSystem(t, testcluster.Start(t, testcluster.Config{NodeCount: 3}))
			root := openFile(t, mount.StartIntercepted(t, fileSystem, func(handler fuse.RawFileSystem) fuse.RawFileSystem {
				return createInterceptor{handler, sync.OnceFunc(func() { assert.NoError(t, changeRemotely(fileSystem)) })}
			}), unix.O_DIRECTORY)
			require.NoError(t, unix.Fchmod(root, 0o777))
			runAsUser(t, testUserID, nil, func() {
				assert.ErrorIs(t, getError(unix.Openat(root, "file", unix.O_RDWR|unix.O_CREAT|unix.O_CLOEXEC, 0o600)), unix.EACCES)
			})
		})
	}
}
