package mount_test

import (
	"fmt"
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestStatOfChangingDirectoryIsCurrentThroughEveryPath(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		runtime.LockOSThread()
		writerPath, readerPath := mounts.getPaths("a")
		localLink := t.TempDir() + "/a"
		require.NoError(t, os.MkdirAll(writerPath+"/a", 0o755))
		require.NoError(t, os.Symlink(".", writerPath+"/link"))
		require.NoError(t, os.Symlink(readerPath, writerPath+"/absolute"))
		require.NoError(t, os.Symlink(readerPath, localLink))
		require.NoError(t, unix.Chdir(mounts[1]))
		for index, path := range []string{"a", "a/", "a//.", "a/a/..", "a/link", "a/absolute", readerPath, readerPath + "/link", localLink} {
			require.NoFileExists(t, readerPath+"/absent") // The mount follows the walk after this one.
			require.NoError(t, os.Mkdir(fmt.Sprintf("%s/%d", writerPath, index), 0o755))
			var status unix.Stat_t
			require.NoError(t, unix.Stat(path, &status))
			require.EqualValues(t, 4+index, status.Nlink, path)
		}
	})
}

func TestParentOfMovedDirectoryIsNeverTheFormerOne(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		runtime.LockOSThread()
		require.NoError(t, os.MkdirAll(mounts[0]+"/job/child", 0o755))
		require.NoError(t, os.Mkdir(mounts[0]+"/done", 0o755))
		require.NoError(t, os.Symlink("../file", mounts[0]+"/job/link"))
		for _, name := range []string{"/file", "/job/file", "/done/file"} {
			writeFile(t, mounts[0]+name, []byte(name))
		}
		root := openFile(t, mounts[0], unix.O_DIRECTORY)
		require.NoError(t, unix.Chdir(mounts[0]+"/job"))
		require.NoError(t, os.Rename(mounts[1]+"/job", mounts[1]+"/done/job"))

		for _, path := range []string{"../file", "link", "child/../../file"} {
			require.ErrorIs(t, getError(os.ReadFile(path)), unix.ESTALE, path)
		}
		requireContent(t, "child/../file", []byte("/job/file"))
		getStatus(t, ".")
		requireContent(t, mounts[0]+"/file", []byte("/file"))
		getStatus(t, ".")
		require.NoError(t, unix.Fstat(root, new(unix.Stat_t)))
		require.NoError(t, unix.Rename("file", mounts[0]+"/result"))

		require.NoError(t, unix.Chdir(mounts[0]+"/done/job"))
		require.NoError(t, os.Rename(mounts[0]+"/done/job", mounts[0]+"/job"))
		requireContent(t, "../file", []byte("/file"))
	})
}
