package mount_test

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// appendForm is one way to append asynchronously.
type appendForm struct {
	name      string
	run       func(*testing.T, asyncRequest) int
	openFlags int
	callFlags uint32
}

func listAppendForms() (forms []appendForm) {
	for name, run := range map[string]func(*testing.T, asyncRequest) int{"AIO": runAIO, "io_uring": runIOURing} {
		for _, flags := range []int{unix.O_WRONLY, unix.O_RDWR | unix.O_DIRECT} {
			forms = append(forms,
				appendForm{fmt.Sprintf("%s %#o O_APPEND", name, flags), run, flags | unix.O_CREAT | unix.O_APPEND, 0},
				appendForm{fmt.Sprintf("%s %#o RWF_APPEND", name, flags), run, flags | unix.O_CREAT, unix.RWF_APPEND})
		}
	}
	return forms
}

func (f appendForm) appendData(t *testing.T, descriptor int, data []byte) int {
	return f.run(t, asyncRequest{descriptor: descriptor, data: data, isWrite: true, flags: f.callFlags})
}

func TestAsynchronousAppendLandsWholeAtTrueEnd(t *testing.T) {
	runWithBothRequestSizes(t, func(t *testing.T, mounts mountPair) {
		for _, form := range listAppendForms() {
			localPath, remotePath := mounts.getPaths(form.name)
			local, remote := openFile(t, localPath, form.openFlags), openFile(t, remotePath, unix.O_WRONLY|unix.O_APPEND)
			var expected []byte
			for _, data := range [][]byte{generateBytes(10), generateBytes(8 * mebibyte)[7:], make([]byte, 3*mebibyte), generateBytes(mebibyte)} {
				writeAt(t, remote, []byte("remote"), 0)
				require.Equal(t, len(data), form.appendData(t, local, data), form.name)
				expected = slices.Concat(expected, []byte("remote"), data)
			}
			requireContent(t, remotePath, expected)
		}
	})
}

func TestConcurrentAsynchronousAppendsAreWhole(t *testing.T) {
	runWithBothRequestSizes(t, func(t *testing.T, mounts mountPair) {
		const recordCount = 100
		getLength := func(index int) int {
			if index%50 == 25 {
				return 2*mebibyte + 5
			}
			return 100
		}
		for _, form := range listAppendForms() {
			var records [len(mounts)][][]byte
			runConcurrently(len(mounts), func(mountIndex int) {
				descriptor := openFile(t, mounts[mountIndex]+"/"+form.name, form.openFlags)
				for index := range recordCount {
					record := generateBytes(getLength(index))
					assert.Equal(t, len(record), form.appendData(t, descriptor, record), form.name)
					records[mountIndex] = append(records[mountIndex], record)
				}
			})
			content := readAt(t, openFile(t, mounts[0]+"/"+form.name, unix.O_RDONLY), 16*mebibyte, 0)
			for range len(mounts) * recordCount {
				index := slices.IndexFunc(records[:], func(remaining [][]byte) bool { return len(remaining) > 0 && bytes.HasPrefix(content, remaining[0]) })
				require.GreaterOrEqual(t, index, 0, "%s: no record begins %d bytes before the end", form.name, len(content))
				content, records[index] = content[len(records[index][0]):], records[index][1:]
			}
			require.Empty(t, content)
		}
	})
}

// Each append of one mount raises the cached size on the other, at a random point of its own append.
func TestRaiseOfCachedSizeHidesNoAppend(t *testing.T) {
	runWithBothRequestSizes(t, func(t *testing.T, mounts mountPair) {
		const fileCount, recordLength, duration = 8, 10, 10 * time.Second
		runConcurrently(fileCount, func(fileIndex int) {
			name := fmt.Sprint("/file", fileIndex)
			var recordCount atomic.Int64
			runConcurrently(len(mounts), func(mountIndex int) {
				contextID, destroyContext := createAIOContext(t)
				defer destroyContext()
				descriptor := openFile(t, mounts[mountIndex]+name, unix.O_RDWR|unix.O_CREAT|unix.O_DIRECT)
				request := asyncRequest{descriptor: descriptor, data: generateBytes(recordLength), isWrite: true, flags: unix.RWF_APPEND}
				for startTime := time.Now(); time.Since(startTime) < duration; recordCount.Add(1) {
					assert.Equal(t, recordLength, runInAIOContext(t, contextID, request))
				}
			})
			assert.Equal(t, recordCount.Load()*recordLength, getStatus(t, mounts[0]+name).Size)
		})
	})
}

func TestFailedAsynchronousWriteKeepsAppendsOfOthers(t *testing.T) {
	runWithBothRequestSizes(t, func(t *testing.T, mounts mountPair) {
		for _, form := range listAppendForms() {
			localPath, remotePath := mounts.getPaths(form.name)
			local := openFile(t, localPath, form.openFlags)
			writeFile(t, remotePath, []byte("remote"))
			for _, pageOffset := range []int{0, 2 * mebibyte} {
				require.Equal(t, -int(unix.EFAULT), form.appendData(t, local, allocateWithInaccessiblePage(t, 3*mebibyte, pageOffset)), form.name)
				requireContent(t, remotePath, []byte("remote"))
			}
			require.Equal(t, 3*mebibyte, form.appendData(t, local, make([]byte, 3*mebibyte)), form.name)
			requireContent(t, remotePath, append([]byte("remote"), make([]byte, 3*mebibyte)...))
		}
	})
}

func TestAsynchronousWriteWithNoAppendFlagNeverAppends(t *testing.T) {
	runWithBothRequestSizes(t, func(t *testing.T, mounts mountPair) {
		for _, form := range listAppendForms() {
			localPath, remotePath := mounts.getPaths(form.name)
			writeFile(t, remotePath, []byte("remote"))
			request := asyncRequest{descriptor: openFile(t, localPath, form.openFlags), data: []byte("12"), isWrite: true, flags: unix.RWF_NOAPPEND}
			for _, request.offset = range []int64{0, 5, 8} {
				result := form.run(t, request)
				if result == -int(unix.EOPNOTSUPP) {
					return // Before Linux 6.9 the flag does not exist.
				}
				require.Equal(t, len(request.data), result, form.name)
			}
			requireContent(t, remotePath, []byte("12mot12\x0012"))
		}
	})
}

// Two entries of the ring explain the first requests, so the length of the call is unknown.
func TestAmbiguousAppendIsStoredInOrderOrFails(t *testing.T) {
	runWithBothRequestSizes(t, func(t *testing.T, mounts mountPair) {
		for _, form := range listAppendForms() {
			localPath, remotePath := mounts.getPaths(form.name)
			request := asyncRequest{descriptor: openFile(t, localPath, form.openFlags), isWrite: true, flags: form.callFlags, staleLength: 2 * mebibyte}
			var expected []byte
			for _, request.data = range [][]byte{generateBytes(4*mebibyte + 9), make([]byte, 3*mebibyte+9)} {
				require.Equal(t, len(request.data), runIOURing(t, request), form.name)
				expected = append(expected, request.data...)
			}
			writeAt(t, openFile(t, remotePath, unix.O_WRONLY|unix.O_APPEND), []byte("remote"), 0)
			expected, request.data = append(expected, "remote"...), make([]byte, 3*mebibyte)
			if result := runIOURing(t, request); result == len(request.data) {
				requireContent(t, remotePath, append(expected, request.data...))
			} else {
				require.Equal(t, -int(unix.ESTALE), result, form.name)
				require.True(t, bytes.Equal(expected, readAt(t, openFile(t, remotePath, unix.O_RDONLY), len(expected), 0)), form.name)
			}
		}
	})
}

func TestUninspectableCallerNeverOverwritesAppends(t *testing.T) {
	runOutsidePIDNamespace(t, func(mountPoint string) {
		// Each name of a file has its own cached size, as each mount has.
		path, linkPath := mountPoint+"/file", mountPoint+"/link"
		plain := openDescriptor(t, path, unix.O_WRONLY|unix.O_CREAT)
		defer unix.Close(plain)
		expected := generateBytes(3 * mebibyte)
		writeAt(t, plain, expected, 0)
		require.NoError(t, unix.Link(path, linkPath))
		appender := openDescriptor(t, linkPath, unix.O_WRONLY|unix.O_APPEND)
		defer unix.Close(appender)
		writeAt(t, appender, []byte("first"), 0)

		_, err := unix.Pwritev2(plain, [][]byte{[]byte("second")}, 0, unix.RWF_APPEND)
		require.ErrorIs(t, err, unix.ESTALE)
		require.NoError(t, unix.Fstat(plain, &unix.Stat_t{}))
		_, err = unix.Pwritev2(plain, [][]byte{[]byte("second")}, 0, unix.RWF_APPEND)
		require.NoError(t, err)
		require.Equal(t, len(expected), runAIO(t, asyncRequest{descriptor: appender, data: expected, isWrite: true}))
		writeAt(t, appender, []byte("third"), 0)
		requireContent(t, path, slices.Concat(expected, []byte("firstsecond"), expected, []byte("third")))
	})
}
