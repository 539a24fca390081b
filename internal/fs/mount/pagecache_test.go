package mount_test

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func mapFile(t *testing.T, descriptor, length, protection, flags int) []byte {
	mapping, err := unix.Mmap(descriptor, 0, length, protection, flags)
	require.NoError(t, err)
	t.Cleanup(func() { _ = unix.Munmap(mapping) })
	return mapping
}

func isKernelAtLeast(version ...int) bool {
	var system unix.Utsname
	var major, minor int
	_ = unix.Uname(&system)
	_, _ = fmt.Sscanf(unix.ByteSliceToString(system.Release[:]), "%d.%d", &major, &minor)
	return slices.Compare([]int{major, minor}, version) >= 0
}

// hasWritableMappings reports whether the kernel supports mapping inodes.
var hasWritableMappings = sync.OnceValue(func() bool { return isKernelAtLeast(6, 12) })

func requireWritableMappings(t *testing.T) {
	if !hasWritableMappings() {
		t.Skip("needs Linux 6.12")
	}
}

// mapForWriting returns a new descriptor of path, and its shared mapping of length bytes.
func mapForWriting(t *testing.T, path string, length int) (int, []byte) {
	descriptor := openFile(t, path, unix.O_RDWR)
	mapping := mapFile(t, descriptor, length, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	// munmap would wait for the writebacks with mmap_lock, which a mount in this process needs to allocate memory.
	t.Cleanup(func() { _ = unix.Msync(mapping, unix.MS_SYNC) })
	return descriptor, mapping
}

// countResidentPages returns the number of pages of mapping that are in the page cache.
func countResidentPages(t *testing.T, mapping []byte) int {
	flags := make([]byte, (len(mapping)+os.Getpagesize()-1)/os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), uintptr(len(mapping)), uintptr(unsafe.Pointer(&flags[0])))
	require.Zero(t, errno)
	return bytes.Count(flags, []byte{1})
}

func TestMappingFollowsRemoteWrite(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		for name, flags := range map[string]int{"private": unix.MAP_PRIVATE, "shared": unix.MAP_SHARED} {
			writerPath, readerPath := mounts.getPaths(name)
			writer := openFile(t, writerPath, unix.O_WRONLY|unix.O_CREAT)
			data := generateBytes(100000)
			writeAt(t, writer, data, 0)
			reader := openFile(t, readerPath, unix.O_RDONLY)
			mapping := mapFile(t, reader, len(data), unix.PROT_READ, flags)
			for range 20 {
				require.True(t, bytes.Equal(data, mapping))
				data = generateBytes(len(data))
				writeAt(t, writer, data, 0)
			}
		}
	})
}

func TestSharedMappingWritesOnlyItsDirtyPages(t *testing.T) {
	requireWritableMappings(t)
	runOnMounts(t, func(mounts mountPair) {
		pageLength := os.Getpagesize()
		mapperPath, writerPath := mounts.getPaths("file")
		expected := generateBytes(2*pageLength + 100)
		writeFile(t, writerPath, expected)
		mapper := openFile(t, mapperPath, unix.O_RDWR|unix.O_APPEND)
		mapping := mapFile(t, mapper, len(expected), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		require.True(t, bytes.Equal(expected, mapping))
		for _, memory := range [][]byte{mapping, expected} {
			copy(memory, "first page")
			copy(memory[len(memory)-4:], "last")
		}
		require.NoError(t, unix.Fstat(mapper, new(unix.Stat_t)), "a stat must not alter a dirty page")

		copy(expected[pageLength:], "remote")
		writeAt(t, openFile(t, writerPath, unix.O_WRONLY), []byte("remote"), int64(pageLength))
		require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
		requireContent(t, writerPath, expected)
	})
}

func TestWritebackDoesNotUndoRemoteTruncate(t *testing.T) {
	requireWritableMappings(t)
	runOnMounts(t, func(mounts mountPair) {
		mapperPath, writerPath := mounts.getPaths("file")
		writeFile(t, writerPath, make([]byte, mebibyte))
		mapping := mapFile(t, openFile(t, mapperPath, unix.O_RDWR), mebibyte, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		mapping[0], mapping[mebibyte-1] = 1, 1
		require.NoError(t, os.Truncate(writerPath, 2))
		require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
		requireContent(t, writerPath, []byte{1, 0})
	})
}

func TestSendfileServesCurrentContent(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		writerPath, readerPath := mounts.getPaths("file")
		openFile(t, readerPath, unix.O_RDONLY|unix.O_CREAT)
		for _, length := range []int{300000, 300000, 1000, 2 * mebibyte} {
			data := generateBytes(length)
			writeFile(t, writerPath, data)
			source := openFile(t, readerPath, unix.O_RDONLY)
			destination := openFile(t, readerPath+".copy", unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC)
			copiedLength, err := unix.Sendfile(destination, source, nil, 4*mebibyte)
			require.NoError(t, err)
			require.Equal(t, length, copiedLength)
			requireContent(t, writerPath+".copy", data)
		}
	})
}

func TestExecuteRunsCurrentProgram(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		writerPath, runnerPath := mounts.getPaths("program")
		for _, program := range []struct {
			name     string
			exitCode int
		}{{"true", 0}, {"false", 1}, {"true", 0}} {
			sourcePath, err := exec.LookPath(program.name)
			require.NoError(t, err)
			content, err := os.ReadFile(sourcePath)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(writerPath, content, 0o755))
			command := &exec.Cmd{Path: runnerPath, Args: []string{program.name}}
			require.NoError(t, command.Start())
			_ = command.Wait()
			require.Equal(t, program.exitCode, command.ProcessState.ExitCode())
		}
		require.NoError(t, os.Chmod(writerPath, 0o744))
		runAsUser(t, testUserID, nil, func() { require.ErrorIs(t, exec.Command(runnerPath).Run(), unix.EACCES) })
	})
}

func TestOpenKeepsPagesOfUnchangedFile(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		writerPath, readerPath := mounts.getPaths("file")
		data := generateBytes(mebibyte)
		writeFile(t, writerPath, data)
		mapping := mapFile(t, openFile(t, readerPath, unix.O_RDONLY), len(data), unix.PROT_READ, unix.MAP_PRIVATE)
		require.True(t, bytes.Equal(data, mapping))
		requireContent(t, readerPath, data)
		require.Equal(t, len(data)/os.Getpagesize(), countResidentPages(t, mapping))
	})
}

// The appender shares the reader's kernel inode, and raises its cached size from an outdated one.
func TestCopyOfChangingFileHasNoUnwrittenBytes(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		writerPath, readerPath := mounts.getPaths("log")
		writer := openFile(t, writerPath, unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND)
		appender, reader := openFile(t, readerPath, unix.O_WRONLY|unix.O_APPEND), openFile(t, readerPath, unix.O_RDONLY)
		// A sendfile that is slower than the appender would never reach the end of an unbounded log.
		const maxAppendsPerCopy = 5
		var remainingAppendCount atomic.Int64
		defer repeatInBackground(t, func() {
			if remainingAppendCount.Add(-1) >= 0 {
				_, err := unix.Write(appender, []byte("record"))
				assert.NoError(t, err)
			}
		})()
		copyPath := t.TempDir() + "/copy"
		for range 200 {
			remainingAppendCount.Store(math.MaxInt64)
			writeAt(t, writer, bytes.Repeat([]byte("x"), 20000), 0)
			require.NoError(t, unix.Ftruncate(writer, 0))
			writeAt(t, writer, []byte("marker"), 0)
			destination := openFile(t, copyPath, unix.O_RDWR|unix.O_CREAT)
			remainingAppendCount.Store(maxAppendsPerCopy)
			length, err := unix.Sendfile(destination, reader, new(int64), mebibyte)
			require.NoError(t, err)
			copied := string(readAt(t, destination, length, 0))
			require.Contains(t, copied, "marker")
			require.NotContains(t, copied, "\x00")
		}
	})
}

// Each commit makes the other mount update a dirty page.
func TestMappingsOnTwoMountsMergeStoresToOnePage(t *testing.T) {
	requireWritableMappings(t)
	runOnMounts(t, func(mounts mountPair) {
		const length, roundCount = 20000, 40
		firstPath, secondPath := mounts.getPaths("file")
		writeFile(t, firstPath, make([]byte, length))
		require.NoError(t, os.Link(firstPath, firstPath+".link"))
		paths := []string{firstPath, secondPath, firstPath + ".link"}
		mappings := make([][]byte, len(paths))
		runConcurrently(len(paths), func(index int) {
			var descriptor int
			descriptor, mappings[index] = mapForWriting(t, paths[index], length)
			for roundIndex := range roundCount {
				for offset := index; offset < length; offset += len(paths) {
					mappings[index][offset]++
				}
				if roundIndex%20 == 10 {
					assert.NoError(t, unix.Ftruncate(descriptor, length))
				}
				assert.NoError(t, unix.Msync(mappings[index], unix.MS_SYNC))
			}
		})
		expected := bytes.Repeat([]byte{roundCount}, length)
		for _, mapping := range mappings {
			require.True(t, bytes.Equal(expected, mapping))
		}
		requireContent(t, secondPath, expected)
	})
}

func TestDirtyPageKeepsRemoteWrite(t *testing.T) {
	requireWritableMappings(t)
	runOnMounts(t, func(mounts mountPair) {
		mapperPath, writerPath := mounts.getPaths("file")
		writeFile(t, writerPath, []byte("........"))
		_, mapping := mapForWriting(t, mapperPath, 10)
		mapping[0] = 'A'
		writeAt(t, openFile(t, writerPath, unix.O_WRONLY), []byte("BCD"), 7)
		require.Equal(t, "A......BCD", string(mapping))
		require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
		requireContent(t, writerPath, []byte("A......BCD"))
	})
}

func TestRecordLocksGuardOneWritableMappingAtATime(t *testing.T) {
	requireWritableMappings(t)
	runOnMounts(t, func(mounts mountPair) {
		lockByte := func(descriptor int, lockType int16, offset int64) error {
			return unix.FcntlFlock(uintptr(descriptor), unix.F_SETLK, &unix.Flock_t{Type: lockType, Start: offset, Len: 1})
		}
		firstPath, secondPath := mounts.getPaths("file")
		writeFile(t, firstPath, make([]byte, 8))
		first, firstMapping := mapForWriting(t, firstPath, 8)
		firstMapping[0] = 1
		require.NoError(t, lockByte(first, unix.F_WRLCK, 0))

		reader := openFile(t, secondPath, unix.O_RDWR)
		require.Zero(t, mapFile(t, reader, 8, unix.PROT_READ, unix.MAP_SHARED)[7])
		require.NoError(t, lockByte(reader, unix.F_WRLCK, 1), "a read-only mapping does not count")

		second, secondMapping := mapForWriting(t, secondPath, 8)
		require.Zero(t, secondMapping[7])
		require.ErrorIs(t, lockByte(second, unix.F_WRLCK, 2), unix.ENOLCK)
		require.ErrorIs(t, lockByte(second, unix.F_WRLCK, 0), unix.EAGAIN)

		firstMapping[0] = 2
		require.NoError(t, lockByte(first, unix.F_UNLCK, 0))
		require.NoError(t, lockByte(second, unix.F_WRLCK, 0))
		require.EqualValues(t, 2, secondMapping[0], "the unlock has written the store back")
	})
}

func TestTruncationExtendsFileThatAnotherMountHasShrunk(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		localPath, remotePath := mounts.getPaths("file")
		writeFile(t, localPath, make([]byte, 40000))
		local, destination := openFile(t, localPath, unix.O_RDWR), openFile(t, t.TempDir()+"/copy", unix.O_WRONLY|unix.O_CREAT)
		requireCopiedLength := func(expected int) {
			length, err := unix.Sendfile(destination, local, new(int64), mebibyte)
			require.NoError(t, err)
			require.Equal(t, expected, length)
		}
		requireCopiedLength(40000)
		require.NoError(t, os.Truncate(remotePath, 7000))
		require.NoError(t, unix.Ftruncate(local, 18000))
		requireCopiedLength(18000)
	})
}
