package mount_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/hanwen/go-fuse/v2/posixtest"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestPosixSuite(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		for _, name := range slices.Sorted(maps.Keys(posixtest.All)) {
			// This case expects two POSIX locks of one process to conflict, which POSIX forbids.
			if name == "FcntlFlockLocksFile" {
				continue
			}
			t.Run(name, func(t *testing.T) {
				directory := filepath.Join(mounts[0], name)
				require.NoError(t, os.Mkdir(directory, 0o755))
				posixtest.All[name](t, directory)
			})
		}
	})
}

// countSuccesses runs call on two threads of each mount. Each must succeed or fail with expectedErrno.
func countSuccesses(t *testing.T, mounts mountPair, expectedErrno unix.Errno, call func(mountPoint string) error) int {
	var successCount atomic.Int32
	runConcurrently(4, func(index int) {
		if err := call(mounts[index%2]); err == nil {
			successCount.Add(1)
		} else {
			assert.ErrorIs(t, err, expectedErrno)
		}
	})
	return int(successCount.Load())
}

func TestRacesHaveOneWinner(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		for round := range 200 {
			name := fmt.Sprintf("/%d", round)
			require.Equal(t, 1, countSuccesses(t, mounts, unix.EEXIST, func(mountPoint string) error {
				descriptor, err := unix.Open(mountPoint+name, unix.O_CREAT|unix.O_EXCL, 0o644)
				if err != nil {
					return err
				}
				return unix.Close(descriptor)
			}), "exclusive create")
			require.Equal(t, 1, countSuccesses(t, mounts, unix.ENOENT, func(mountPoint string) error {
				return unix.Rename(mountPoint+name, mountPoint+name+".claimed")
			}), "rename")
			require.Equal(t, 1, countSuccesses(t, mounts, unix.EEXIST, func(mountPoint string) error {
				return unix.Mkdir(mountPoint+name, 0o755)
			}), "mkdir")
		}
	})
}

func TestRacingCreatesOpenOneFile(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		for round := range 100 {
			var statuses [4]unix.Stat_t
			runConcurrently(len(statuses), func(index int) {
				descriptor := openDescriptor(t, fmt.Sprintf("%s/%d", mounts[index%2], round), unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC)
				assert.NoError(t, errors.Join(unix.Fstat(descriptor, &statuses[index]), unix.Close(descriptor)))
			})
			for _, status := range statuses {
				require.Equal(t, statuses[0].Ino, status.Ino)
			}
		}
	})
}

func TestCrossingDirectoryMovesMakeNoCycle(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		for round := range 50 {
			names := [2]string{fmt.Sprintf("/%d-a", round), fmt.Sprintf("/%d-b", round)}
			for _, name := range names {
				require.NoError(t, os.Mkdir(mounts[0]+name, 0o755))
			}
			var results [2]error
			runConcurrently(2, func(index int) {
				results[index] = unix.Rename(mounts[index]+names[index], mounts[index]+names[1-index]+"/child")
			})
			winner := slices.Index(results[:], nil)
			require.GreaterOrEqual(t, winner, 0, "results: %v", results)
			require.Error(t, results[1-winner])
			require.DirExists(t, mounts[0]+names[1-winner]+"/child")
		}
	})
}

func TestReplacedFileAlwaysOpensWhole(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		const length = 20000
		writerPath, readerPath := mounts.getPaths("file")
		writeFile(t, writerPath, make([]byte, length))
		for range 4 {
			defer repeatInBackground(t, func() {
				content, err := os.ReadFile(readerPath)
				assert.NoError(t, err)
				assert.True(t, len(content) == length && isUniform(content))
			})()
		}
		for version := range 200 {
			writeFile(t, writerPath+".new", bytes.Repeat([]byte{byte(version)}, length))
			require.NoError(t, os.Rename(writerPath+".new", writerPath))
		}
	})
}

func TestUnlinkedFileStaysUsable(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		firstPath, secondPath := mounts.getPaths("file")
		data := generateBytes(5 * mebibyte)
		writeFile(t, firstPath, data)
		first, second := openFile(t, firstPath, unix.O_RDWR), openFile(t, secondPath, unix.O_RDONLY)
		require.NoError(t, os.Remove(firstPath))
		require.NoFileExists(t, secondPath)

		writeAt(t, first, []byte("tail"), int64(len(data)))
		require.True(t, bytes.Equal(append(data, "tail"...), readAt(t, second, 6*mebibyte, 0)))
		var status unix.Stat_t
		require.NoError(t, unix.Fstat(second, &status))
		require.Zero(t, status.Nlink)
	})
}

func TestListingIsOneSnapshot(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		const entryCount = 1500
		getName := func(index int) string { return fmt.Sprintf("entry-%0100d", index) }
		var expectedNames []string
		for index := range entryCount {
			expectedNames = append(expectedNames, getName(index))
		}
		runConcurrently(2, func(mountIndex int) {
			for index := mountIndex; index < entryCount; index += 2 {
				assert.NoError(t, unix.Mknod(filepath.Join(mounts[mountIndex], getName(index)), unix.S_IFREG|0o644, 0))
			}
		})
		directory, err := os.Open(mounts[1])
		require.NoError(t, err)
		defer directory.Close()
		names, err := directory.Readdirnames(1)
		require.NoError(t, err)

		require.NoError(t, os.Rename(filepath.Join(mounts[0], getName(entryCount-1)), filepath.Join(mounts[0], "a")))
		require.NoError(t, os.Rename(filepath.Join(mounts[0], getName(0)), filepath.Join(mounts[0], "z")))
		remainingNames, err := directory.Readdirnames(0)
		require.NoError(t, err)
		require.Equal(t, expectedNames, append(names, remainingNames...))

		_, err = directory.Seek(0, unix.SEEK_SET)
		require.NoError(t, err)
		names, err = directory.Readdirnames(0)
		require.NoError(t, err)
		require.Equal(t, slices.Concat([]string{"a"}, expectedNames[1:entryCount-1], []string{"z"}), names)
	})
}

func TestWorkingDirectoryFollowsLocalRename(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		require.NoError(t, os.MkdirAll(mounts[0]+"/old/child", 0o755))
		require.NoError(t, unix.Chdir(mounts[0]+"/old/child"))
		require.NoError(t, os.Rename(mounts[0]+"/old", mounts[0]+"/new"))
		require.DirExists(t, mounts[0]+"/new/child")
		directory, err := unix.Getwd()
		require.NoError(t, err)
		require.Equal(t, mounts[0]+"/new/child", directory)
	})
}

func TestUnnamedFileCanBeLinkedTwice(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		unnamed := openFile(t, mounts[0], unix.O_TMPFILE|unix.O_RDWR)
		// The reply to this change makes the kernel cache a link count of 0.
		require.NoError(t, unix.Fchmod(unnamed, 0o600))
		for index, name := range []string{"/first", "/second"} {
			writeAt(t, unnamed, []byte("x"), int64(index))
			require.NoError(t, unix.Linkat(unnamed, "", unix.AT_FDCWD, mounts[0]+name, unix.AT_EMPTY_PATH))
		}
		require.NoError(t, os.Remove(mounts[0]+"/first"))
		requireContent(t, mounts[1]+"/second", []byte("xx"))
	})
}

func TestRenameFlagsAndLinks(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		first, remoteFirst := mounts.getPaths("first")
		second, remoteSecond := mounts.getPaths("second")
		writeFile(t, first, []byte("1"))
		unnamed := openFile(t, mounts[0], unix.O_TMPFILE|unix.O_RDWR)
		writeAt(t, unnamed, []byte("2"), 0)
		require.NoError(t, unix.Linkat(unnamed, "", unix.AT_FDCWD, second, unix.AT_EMPTY_PATH))

		require.ErrorIs(t, unix.Renameat2(unix.AT_FDCWD, first, unix.AT_FDCWD, second, unix.RENAME_NOREPLACE), unix.EEXIST)
		require.NoError(t, unix.Renameat2(unix.AT_FDCWD, first, unix.AT_FDCWD, second, unix.RENAME_EXCHANGE))
		requireContent(t, remoteFirst, []byte("2"))
		requireContent(t, remoteSecond, []byte("1"))

		require.NoError(t, os.Link(first, first+".link"))
		require.EqualValues(t, 2, getStatus(t, remoteFirst).Nlink)
		require.Equal(t, getStatus(t, first).Ino, getStatus(t, remoteFirst+".link").Ino)
	})
}
