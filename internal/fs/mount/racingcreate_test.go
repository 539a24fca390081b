package mount_test

import (
	"bufio"
	"bytes"
	"context"
	"os"
	"os/exec"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount"
)

// renameInterceptor moves the entry "old" to "new" between the kernel's lookup of "new" and its CREATE request.
type renameInterceptor struct {
	fuse.RawFileSystem
	t          *testing.T
	fileSystem *fs.FileSystem
}

func (i renameInterceptor) Create(cancel <-chan struct{}, input *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	if name == "new" {
		assert.NoError(i.t, getError(i.fileSystem.Rename(i.t.Context(), fs.Credentials{}, fs.RootInode, "old", fs.RootInode, name, 0)))
	}
	return i.RawFileSystem.Create(cancel, input, name, out)
}

func runWithRacingRename(t *testing.T, body func(mounts mountPair)) {
	runOnMountsWith(t, func(ctx context.Context, config mount.Config) (*mount.Mount, error) {
		return mount.NewInterceptedStart(func(handler fuse.RawFileSystem) fuse.RawFileSystem {
			return renameInterceptor{handler, t, config.FileSystem}
		})(ctx, config)
	}, body)
}

func TestCreateThatTruncatesARenamedFileDropsItsPages(t *testing.T) {
	requireWritableMappings(t)
	runWithRacingRename(t, func(mounts mountPair) {
		data := bytes.Repeat([]byte("x"), 8192)
		writeFile(t, mounts[0]+"/old", data)
		descriptor, mapping := mapForWriting(t, mounts[0]+"/old", len(data))
		output := openFile(t, t.TempDir()+"/output", unix.O_WRONLY|unix.O_CREAT)
		mapping[0] = 'y'
		require.Equal(t, data[1:], mapping[1:])

		created := openFile(t, mounts[0]+"/new", unix.O_RDWR|unix.O_CREAT|unix.O_TRUNC)
		assert.ErrorIs(t, getError(unix.Write(output, mapping)), unix.EFAULT)
		count, err := unix.Sendfile(output, descriptor, new(int64), len(data))
		require.NoError(t, err)
		assert.Zero(t, count)

		require.NoError(t, unix.Ftruncate(created, int64(len(data))))
		copy(mapping[1:], data)
		require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
		requireContent(t, mounts[1]+"/new", append([]byte{0}, data[1:]...))
	})
}

func TestCreateDoesNotOpenARenamedProgramForWriting(t *testing.T) {
	runWithRacingRename(t, func(mounts mountPair) {
		program, err := os.ReadFile("/bin/sh")
		require.NoError(t, err)
		for _, flags := range []int{unix.O_WRONLY, unix.O_RDWR | unix.O_TRUNC, unix.O_RDONLY | unix.O_TRUNC} {
			require.NoError(t, os.WriteFile(mounts[0]+"/old", program, 0o755))
			command := exec.Command(mounts[0]+"/old", "-c", "echo; read line || true")
			input, err := command.StdinPipe()
			require.NoError(t, err)
			output, err := command.StdoutPipe()
			require.NoError(t, err)
			require.NoError(t, command.Start())
			require.True(t, bufio.NewScanner(output).Scan())

			require.ErrorIs(t, getError(unix.Open(mounts[0]+"/new", flags|unix.O_CREAT, 0o644)), unix.ETXTBSY, "flags %#o", flags)
			requireContent(t, mounts[1]+"/new", program)
			require.NoError(t, input.Close())
			require.NoError(t, command.Wait())
			require.NoError(t, os.Remove(mounts[0]+"/new"))
		}
	})
}
