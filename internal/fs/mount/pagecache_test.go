package mount_test

import (
	"bytes"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func mapFile(t *testing.T, descriptor, length, protection, flags int) []byte {
	mapping, err := unix.Mmap(descriptor, 0, length, protection, flags)
	require.NoError(t, err)
	t.Cleanup(func() { _ = unix.Munmap(mapping) })
	return mapping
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
				waitUntil(t, "the mapping shows the write", func() bool { return bytes.Equal(data, mapping) })

				data = generateBytes(len(data))
				writeAt(t, writer, data, 0)
				require.NoError(t, unix.Fstat(reader, new(unix.Stat_t)), "a stat refreshes the mapping at once")
			}
		}
	})
}

func TestSharedMappingWritesOnlyItsDirtyPages(t *testing.T) {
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
