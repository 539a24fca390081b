package caller

import (
	"crypto/rand"
	"io"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"pgregory.net/rapid"
)

const firstRequestLength = 8192

// blockedWriter is a thread that writes more to a pipe than it holds, which
// blocks the thread as a FUSE request does.
type blockedWriter struct {
	inspector *Inspector
	// request describes the first bytes of the write.
	request Request
	data    []byte
	reader  *os.File
	// returned receives a value when the write has returned. The thread then stays blocked.
	returned chan struct{}
}

func startBlockedWriter(tb testing.TB, write func(descriptor int, data []byte)) *blockedWriter {
	var descriptors [2]int
	require.NoError(tb, unix.Pipe2(descriptors[:], unix.O_CLOEXEC))
	var status unix.Stat_t
	require.NoError(tb, unix.Fstat(descriptors[1], &status))
	writer := &blockedWriter{
		inspector: NewInspector(NewRequestLimits(firstRequestLength)),
		data:      make([]byte, 4<<20),
		reader:    os.NewFile(uintptr(descriptors[0]), "pipe"),
		returned:  make(chan struct{}, 1),
	}
	_, _ = rand.Read(writer.data)
	threadIDs := make(chan int)
	go func() {
		runtime.LockOSThread()
		defer unix.Close(descriptors[1])
		// A signal would end the write early.
		_ = unix.PthreadSigmask(unix.SIG_BLOCK, &unix.Sigset_t{Val: [16]uint64{1 << (unix.SIGURG - 1)}}, nil)
		threadIDs <- unix.Gettid()
		write(descriptors[1], writer.data)
		writer.returned <- struct{}{}
		_ = unix.PthreadSigmask(unix.SIG_SETMASK, &unix.Sigset_t{}, nil)
		<-tb.Context().Done()
	}()
	tb.Cleanup(func() {
		writer.inspector.Close()
		require.NoError(tb, writer.reader.Close())
	})
	writer.request = Request{
		ThreadID: uint32(<-threadIDs), Device: status.Dev, Inode: status.Ino,
		Length: firstRequestLength, IsWrite: true, Data: make([]byte, firstRequestLength),
	}
	_, err := io.ReadFull(writer.reader, writer.request.Data)
	require.NoError(tb, err)
	return writer
}

func writePlain(descriptor int, data []byte) {
	_, _ = unix.Write(descriptor, data)
}

func writeVector(descriptor int, data []byte) {
	_, _ = unix.Writev(descriptor, [][]byte{data[:1], data[1:1], data[1:70001], data[70001:]})
}

func TestFindCallRecoversBuffer(t *testing.T) {
	for name, write := range map[string]func(int, []byte){"write": writePlain, "writev": writeVector} {
		t.Run(name, func(t *testing.T) {
			writer := startBlockedWriter(t, write)
			call, err := writer.inspector.FindCall(writer.request)
			require.NoError(t, err)
			require.EqualValues(t, len(writer.data), call.Length)
			rapid.Check(t, func(t *rapid.T) {
				offset := rapid.IntRange(0, len(writer.data)).Draw(t, "offset")
				destination := make([]byte, rapid.IntRange(0, 200000).Draw(t, "length"))
				expected := writer.data[offset:min(offset+len(destination), len(writer.data))]
				length, err := call.ReadAt(destination, int64(offset))
				require.Equal(t, expected, destination[:length])
				if length < len(destination) {
					require.ErrorIs(t, err, io.EOF)
				} else {
					require.NoError(t, err)
				}
			})
		})
	}
}

func TestFindCallRejectsUnrelatedCall(t *testing.T) {
	writer := startBlockedWriter(t, writePlain)
	for name, change := range map[string]func(*Request){
		"inode":         func(request *Request) { request.Inode++ },
		"device":        func(request *Request) { request.Device++ },
		"offset":        func(request *Request) { request.Offset++ },
		"data":          func(request *Request) { request.Data = make([]byte, firstRequestLength) },
		"direction":     func(request *Request) { request.IsWrite, request.Data = false, nil },
		"PID namespace": func(request *Request) { request.ThreadID = 0 },
	} {
		request := writer.request
		change(&request)
		call, err := writer.inspector.FindCall(request)
		require.NoError(t, err, name)
		require.NotEqual(t, SourceSystemCall, call.Source, name)
		require.EqualValues(t, firstRequestLength, call.Length, name)
	}
}

func TestFindCallRejectsThreadThatNeverBlocks(t *testing.T) {
	inspector := NewInspector(NewRequestLimits(firstRequestLength))
	defer inspector.Close()
	threadIDs := make(chan int)
	go func() {
		runtime.LockOSThread()
		_ = unix.PthreadSigmask(unix.SIG_BLOCK, &unix.Sigset_t{Val: [16]uint64{1 << (unix.SIGURG - 1)}}, nil)
		threadIDs <- unix.Gettid()
		for t.Context().Err() == nil {
			_ = unix.Getpid()
		}
	}()
	_, err := inspector.FindSystemCall(Request{ThreadID: uint32(<-threadIDs), Length: firstRequestLength})
	require.ErrorIs(t, err, ErrNotInspectable)
}

func TestIsInProgressEndsWithCall(t *testing.T) {
	writer := startBlockedWriter(t, writePlain)
	call, err := writer.inspector.FindCall(writer.request)
	require.NoError(t, err)
	isInProgress, err := writer.inspector.IsInProgress(&call)
	require.NoError(t, err)
	require.True(t, isInProgress)

	_, err = io.CopyN(io.Discard, writer.reader, call.Length-firstRequestLength)
	require.NoError(t, err)
	<-writer.returned
	isInProgress, err = writer.inspector.IsInProgress(&call)
	require.NoError(t, err)
	require.False(t, isInProgress)
}

func TestDescriptorCacheIsBounded(t *testing.T) {
	inspector := NewInspector(NewRequestLimits(firstRequestLength))
	defer inspector.Close()
	threadIDs := make(chan int)
	for range maxCachedFileCount + 8 {
		go func() {
			runtime.LockOSThread()
			threadIDs <- unix.Gettid()
			<-t.Context().Done()
		}()
		threadID := uint32(<-threadIDs)
		require.Eventually(t, func() bool { // The thread runs for a time after it has sent its ID.
			_, err := inspector.readSystemCall(threadID)
			return err == nil
		}, time.Minute, time.Millisecond)
	}
	require.Len(t, inspector.descriptors, maxCachedFileCount)
}

func BenchmarkFindCall(b *testing.B) {
	writer := startBlockedWriter(b, writePlain)
	wholeRequest := writer.request
	wholeRequest.Length = len(writer.data)
	for name, request := range map[string]Request{"whole": wholeRequest, "split": writer.request} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, err := writer.inspector.FindCall(request); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
	b.Run("whole without cached descriptors", func(b *testing.B) {
		for b.Loop() {
			writer.inspector.Close()
			if _, err := writer.inspector.FindCall(wholeRequest); err != nil {
				b.Fatal(err)
			}
		}
	})
}
