package mount_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount"
)

// transferForm is one family of system calls that reads or writes a whole buffer at offset 0.
type transferForm struct {
	length      int
	read, write func(descriptor int, data []byte) (int, error)
}

func newSequentialTransfer(transfer func(int, []byte) (int, error)) func(int, []byte) (int, error) {
	return func(descriptor int, data []byte) (int, error) {
		if _, err := unix.Seek(descriptor, 0, unix.SEEK_SET); err != nil {
			return 0, err
		}
		return transfer(descriptor, data)
	}
}

func splitBuffer(data []byte) [][]byte {
	return slices.Collect(slices.Chunk(data, (len(data)+1023)/1024))
}

var transferForms = map[string]transferForm{
	"plain": {3*mebibyte + 17, newSequentialTransfer(unix.Read), newSequentialTransfer(unix.Write)},
	"positional": {
		9 * mebibyte,
		func(descriptor int, data []byte) (int, error) { return unix.Pread(descriptor, data, 0) },
		func(descriptor int, data []byte) (int, error) { return unix.Pwrite(descriptor, data, 0) },
	},
	// 1,024 segments of one byte arrive as four requests.
	"vectored": {
		1024,
		newSequentialTransfer(func(descriptor int, data []byte) (int, error) { return unix.Readv(descriptor, splitBuffer(data)) }),
		newSequentialTransfer(func(descriptor int, data []byte) (int, error) { return unix.Writev(descriptor, splitBuffer(data)) }),
	},
	"positional vectored": {
		2 * mebibyte,
		func(descriptor int, data []byte) (int, error) { return unix.Preadv(descriptor, splitBuffer(data), 0) },
		func(descriptor int, data []byte) (int, error) { return unix.Pwritev(descriptor, splitBuffer(data), 0) },
	},
	"with flags": {
		64 << 10,
		func(descriptor int, data []byte) (int, error) {
			return unix.Preadv2(descriptor, splitBuffer(data), 0, 0)
		},
		func(descriptor int, data []byte) (int, error) {
			return unix.Pwritev2(descriptor, splitBuffer(data), 0, unix.RWF_DSYNC)
		},
	},
}

// checkNoTornRead overwrites a file on one mount while both mounts read it. onThread runs on each thread first.
func checkNoTornRead(t *testing.T, mounts mountPair, name string, form transferForm, onThread func()) {
	const writeCount, minReadCount = 16, 32
	writerPath, readerPath := mounts.getPaths(name)
	writeFile(t, writerPath, make([]byte, form.length))
	var readCount atomic.Int64
	for _, path := range []string{writerPath, readerPath} {
		descriptor, data := openFile(t, path, unix.O_RDONLY), make([]byte, form.length)
		defer repeatInBackground(t, func() {
			onThread()
			length, err := form.read(descriptor, data)
			assert.NoError(t, err)
			assert.Equal(t, form.length, length)
			assert.True(t, isUniform(data), "torn %s read", name)
			readCount.Add(1)
		})()
	}
	descriptor := openFile(t, writerPath, unix.O_WRONLY)
	for version := 1; !t.Failed() && (version <= writeCount || readCount.Load() < minReadCount); version++ {
		onThread()
		data := bytes.Repeat([]byte{byte(version)}, form.length)
		length, err := form.write(descriptor, data)
		require.NoError(t, err)
		require.Equal(t, form.length, length)
		requireContent(t, readerPath, data)
	}
}

func TestReadIsNeverTorn(t *testing.T) {
	mounts := runOnMountsWith(t, mount.StartWithSmallRequests, func(mounts mountPair) {
		for name, form := range transferForms {
			checkNoTornRead(t, mounts, name, form, func() {})
		}
	})
	for _, started := range mounts {
		require.Zero(t, started.GetUninspectedRequestCount())
	}
}

func TestReadIsNeverTornUnderSignals(t *testing.T) {
	runWithBothRequestSizes(t, func(t *testing.T, mounts mountPair) {
		var threadIDs [4]atomic.Int64
		var callCount atomic.Int64
		ticker := time.NewTicker(100 * time.Microsecond)
		defer ticker.Stop()
		defer repeatInBackground(t, func() {
			<-ticker.C
			for index := range threadIDs {
				_ = unix.Tgkill(os.Getpid(), int(threadIDs[index].Load()), unix.SIGURG)
			}
		})()
		checkNoTornRead(t, mounts, "file", transferForms["plain"], func() {
			runtime.LockOSThread()
			threadIDs[callCount.Add(1)%int64(len(threadIDs))].Store(int64(unix.Gettid()))
		})
	})
}

func TestSplitTransferKeepsEveryByte(t *testing.T) {
	runWithBothRequestSizes(t, func(t *testing.T, mounts mountPair) {
		for name, form := range transferForms {
			writerPath, readerPath := mounts.getPaths(name)
			expected := generateBytes(form.length + 3)[3:]
			_, err := form.write(openFile(t, writerPath, unix.O_WRONLY|unix.O_CREAT), expected)
			require.NoError(t, err)
			data := make([]byte, 2*form.length)
			length, err := form.read(openFile(t, readerPath, unix.O_RDONLY), data)
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, data[:length]), name)
		}
	})
}

// Most of these writes exceed maxHeldWriteBytes, and are read again from their callers.
func TestManyConcurrentWritesKeepEveryByte(t *testing.T) {
	runWithBothRequestSizes(t, func(t *testing.T, mounts mountPair) {
		const writerCount = 64
		lengths := []int{100_000, mebibyte - 5000, mebibyte - 4096, mebibyte + 5000}
		source := generateBytes(2 * mebibyte)
		getData := func(index int) []byte { return source[index:][:lengths[index%len(lengths)]] }
		var writers sync.WaitGroup
		start := make(chan struct{})
		for index := range writerCount {
			path, _ := mounts.getPaths(strconv.Itoa(index))
			descriptor := openFile(t, path, unix.O_WRONLY|unix.O_CREAT)
			writers.Go(func() {
				<-start
				writeAt(t, descriptor, getData(index), 0)
			})
		}
		close(start)
		writers.Wait()
		for index := range writerCount {
			_, path := mounts.getPaths(strconv.Itoa(index))
			requireContent(t, path, getData(index))
		}
	})
}

func TestReadAfterShortReadTakesNewSnapshot(t *testing.T) {
	runWithBothRequestSizes(t, func(t *testing.T, mounts mountPair) {
		runtime.LockOSThread()
		writerPath, readerPath := mounts.getPaths("file")
		writer := openFile(t, writerPath, unix.O_WRONLY|unix.O_CREAT)
		writeAt(t, writer, make([]byte, 3*mebibyte), 0)
		// The kernel abandons the read at the inaccessible page, after one request.
		memory := allocateWithInaccessiblePage(t, 3*mebibyte, mebibyte)
		reader := openFile(t, readerPath, unix.O_RDONLY)
		length, err := unix.Pread(reader, memory, 0)
		require.NoError(t, err)
		require.Equal(t, mebibyte, length)

		writeAt(t, writer, []byte("new"), mebibyte)
		require.Equal(t, "new", string(readAt(t, reader, 3, mebibyte)))
	})
}

func allocateWithInaccessiblePage(t *testing.T, length, pageOffset int) []byte {
	memory, err := unix.Mmap(-1, 0, length, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	require.NoError(t, unix.Mprotect(memory[pageOffset:pageOffset+os.Getpagesize()], unix.PROT_NONE))
	return memory
}

func TestWriteFromPartlyMappedBufferChangesNothing(t *testing.T) {
	runWithBothRequestSizes(t, func(t *testing.T, mounts mountPair) {
		writerPath, readerPath := mounts.getPaths("file")
		writeFile(t, writerPath, []byte("old"))
		_, err := unix.Write(openFile(t, writerPath, unix.O_WRONLY), allocateWithInaccessiblePage(t, 12*mebibyte, 10*mebibyte))
		require.ErrorIs(t, err, unix.EFAULT)
		requireContent(t, readerPath, []byte("old"))
	})
}

func TestWriteStopsAtFileSizeLimit(t *testing.T) {
	runWithBothRequestSizes(t, func(t *testing.T, mounts mountPair) {
		const limit = 3 * mebibyte
		writerPath, readerPath := mounts.getPaths("file")
		signal.Ignore(unix.SIGXFSZ)
		require.NoError(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: limit, Max: limit}))
		data := generateBytes(8 * mebibyte)
		length, err := unix.Write(openFile(t, writerPath, unix.O_WRONLY|unix.O_CREAT), data)
		require.NoError(t, err)
		require.Equal(t, limit, length)
		requireContent(t, readerPath, data[:limit])
	})
}

func TestWriteFromMappingOfSameMount(t *testing.T) {
	runWithBothRequestSizes(t, func(t *testing.T, mounts mountPair) {
		sourcePath, _ := mounts.getPaths("source")
		writerPath, readerPath := mounts.getPaths("copy")
		data := generateBytes(6 * mebibyte)
		writeFile(t, sourcePath, data)
		mapping := mapFile(t, openFile(t, sourcePath, unix.O_RDONLY), len(data), unix.PROT_READ, unix.MAP_PRIVATE)
		writeAt(t, openFile(t, writerPath, unix.O_WRONLY|unix.O_CREAT), mapping, 0)
		requireContent(t, readerPath, data)
	})
}

func TestConcurrentAppendsAreWhole(t *testing.T) {
	runWithBothRequestSizes(t, func(t *testing.T, mounts mountPair) {
		const appenderCount, headerLength = 8, 4
		recordLengths := []int{5, 200, 3 * mebibyte, 4096, 200, mebibyte + 1, 70000, 200}
		runConcurrently(appenderCount, func(index int) {
			descriptor := openFile(t, mounts[index%2]+"/log", unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND)
			for _, recordLength := range recordLengths {
				record := bytes.Repeat([]byte{byte(index)}, recordLength)
				binary.BigEndian.PutUint32(record, uint32(recordLength))
				length, err := unix.Write(descriptor, record)
				assert.NoError(t, err)
				assert.Equal(t, recordLength, length)
			}
		})
		content, err := os.ReadFile(mounts[0] + "/log")
		require.NoError(t, err)
		var lengthsByAppender [appenderCount][]int
		for len(content) > 0 {
			recordLength := int(binary.BigEndian.Uint32(content))
			require.Contains(t, recordLengths, recordLength)
			body := content[headerLength:recordLength]
			require.True(t, isUniform(body), "record of %d bytes is torn", recordLength)
			lengthsByAppender[body[0]] = append(lengthsByAppender[body[0]], recordLength)
			content = content[recordLength:]
		}
		for _, lengths := range lengthsByAppender {
			require.Equal(t, recordLengths, lengths)
		}
	})
}

func TestAppendFlagsOfOneCall(t *testing.T) {
	runWithBothRequestSizes(t, func(t *testing.T, mounts mountPair) {
		firstPath, secondPath := mounts.getPaths("file")
		plain := openFile(t, firstPath, unix.O_WRONLY|unix.O_CREAT)
		appending := openFile(t, firstPath, unix.O_WRONLY|unix.O_APPEND)
		writeFile(t, secondPath, []byte("remote"))
		_, err := unix.Pwritev2(plain, [][]byte{[]byte("+end")}, 0, unix.RWF_APPEND)
		require.NoError(t, err)
		requireContent(t, secondPath, []byte("remote+end"))

		_, err = unix.Pwritev2(appending, [][]byte{[]byte("R")}, 0, unix.RWF_NOAPPEND)
		if !errors.Is(err, unix.EOPNOTSUPP) { // Before Linux 6.9 the flag does not exist.
			require.NoError(t, err)
			requireContent(t, secondPath, []byte("Remote+end"))
		}
	})
}

func TestCallerInContainerIsInspected(t *testing.T) {
	mounts := runOnMountsWith(t, mount.StartWithSmallRequests, func(mounts mountPair) {
		bindPoint := t.TempDir()
		require.NoError(t, unix.Mount(mounts[0], bindPoint, "", unix.MS_BIND, ""))
		defer func() { assert.NoError(t, unix.Unmount(bindPoint, unix.MNT_DETACH)) }()
		data := generateBytes(3 * mebibyte)
		command := exec.Command("dd", "of="+bindPoint+"/file", "bs=3M", "iflag=fullblock")
		command.Stdin, command.SysProcAttr = bytes.NewReader(data), &unix.SysProcAttr{Cloneflags: unix.CLONE_NEWPID}
		require.NoError(t, command.Run())
		requireContent(t, mounts[1]+"/file", data)
	})
	for _, started := range mounts {
		require.Zero(t, started.GetUninspectedRequestCount())
	}
}

func TestAbandonedCallAndRemovedFilesAreForgotten(t *testing.T) {
	mounts := runOnMountsWith(t, mount.StartWithSmallRequests, func(mounts mountPair) {
		require.NoError(t, os.Mkdir(mounts[0]+"/directory", 0o755))
		path, _ := mounts.getPaths("directory/file")
		writeFile(t, path, make([]byte, 3*mebibyte))
		length, err := unix.Read(openFile(t, path, unix.O_RDONLY), allocateWithInaccessiblePage(t, 3*mebibyte, mebibyte))
		require.NoError(t, err)
		require.Equal(t, mebibyte, length)
		require.NoError(t, os.RemoveAll(mounts[0]+"/directory"))
	})
	for _, started := range mounts {
		waitUntil(t, "the mount holds nothing", func() bool { return started.CountResources() == 0 })
	}
}
