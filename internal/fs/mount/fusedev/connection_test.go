package fusedev

import (
	"errors"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

func TestMain(m *testing.M) {
	RunGuardIfRequested(GuardTasks{})
	m.Run()
}

func newEmptyHandler() emptyHandler { return emptyHandler{fuse.NewDefaultRawFileSystem()} }

func openEmptyFile(t *testing.T, connection *Connection) int {
	descriptor, err := connection.OpenPath("file", unix.O_RDWR)
	require.NoError(t, err)
	t.Cleanup(func() { _ = unix.Close(descriptor) })
	return descriptor
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, time.Minute, time.Millisecond, description)
}

func TestGuardAbortsEveryConnectionAndThenClosesSharedFiles(t *testing.T) {
	options := Options{MaxRequestLength: smallDataLength}
	connections := []*Connection{startConnection(t, options, newEmptyHandler()), startConnection(t, options, newEmptyHandler())}
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	guard, err := StartGuard(connections, []*os.File{writer}, nil)
	require.NoError(t, errors.Join(err, writer.Close()))
	require.True(t, connections[0].IsConnected())
	go guard.Stop()
	_, err = reader.Read(make([]byte, 1))
	require.Error(t, err)
	for _, connection := range connections {
		require.False(t, connection.IsConnected())
	}
}

func TestStoredPagesAreRetrieved(t *testing.T) {
	connection := startConnection(t, Options{MaxRequestLength: smallDataLength}, newEmptyHandler())
	openEmptyFile(t, connection)
	require.ErrorIs(t, connection.StorePages(emptyFileNodeID+1, 0, []byte("content")), unix.ENOENT)
	require.Empty(t, connection.RetrievePages(emptyFileNodeID, 0, 100))
	require.NoError(t, connection.StorePages(emptyFileNodeID, 0, []byte("content")))
	require.Equal(t, "tent", string(connection.RetrievePages(emptyFileNodeID, 3, 100)))
	require.True(t, connection.InvalidatePages(emptyFileNodeID, 0, 0))
	require.Empty(t, connection.RetrievePages(emptyFileNodeID, 0, 100))
}

func TestFileOfAnotherConnectionBecomesBackingFile(t *testing.T) {
	options := Options{MaxRequestLength: smallDataLength, SkipsPermissionChecks: true}
	connection := startConnection(t, options, newEmptyHandler())
	owner := startConnectionWith(t, options, newEmptyHandler(), fuse.MountOptions{DisabledCapabilities: fuse.CAP_PASSTHROUGH})
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	openEmptyFile(t, connection) // This waits for the reply to INIT, before which the registration gives EPERM.
	backingID, err := connection.RegisterBackingFile(owner, "file")
	if errors.Is(err, unix.ENOTTY) || errors.Is(err, unix.EOPNOTSUPP) {
		t.Skip("the kernel lacks FUSE passthrough")
	}
	require.NoError(t, err)
	require.NoError(t, connection.UnregisterBackingFile(backingID))
	require.ErrorIs(t, connection.UnregisterBackingFile(backingID), unix.ENOENT)

	require.NoError(t, errors.Join(writer.Close(), reader.SetDeadline(time.Now().Add(time.Minute))))
	_, err = reader.Read(make([]byte, 1))
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded, "a permanent thread keeps the pipe open")
}

// stalledHandler blocks each READ until released is closed, and records the length of the last request.
type stalledHandler struct {
	emptyHandler
	released                 chan struct{}
	blockedCount, lastLength atomic.Int64
}

func (h *stalledHandler) Read(_ <-chan struct{}, _ *fuse.ReadIn, destination []byte) (fuse.ReadResult, fuse.Status) {
	h.blockedCount.Add(1)
	h.lastLength.Store(int64(len(destination)))
	<-h.released
	return fuse.ReadResultData(destination), fuse.OK
}

func (h *stalledHandler) Write(_ <-chan struct{}, _ *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	h.lastLength.Store(int64(len(data)))
	return uint32(len(data)), fuse.OK
}

func TestLargeCallIsOneRequest(t *testing.T) {
	requirePrivileges(t)
	options := Options{MaxRequestLength: largeRequestLength, MaxPageCount: largeRequestLength/os.Getpagesize() + 1}
	if err := RaiseSysctl("fs.fuse.max_pages_limit", options.MaxPageCount, slog.Default()); err != nil {
		t.Skip(err)
	}
	handler := &stalledHandler{emptyHandler: newEmptyHandler(), released: make(chan struct{})}
	close(handler.released)
	descriptor, unalignedData := openEmptyFile(t, startConnection(t, options, handler)), make([]byte, largeRequestLength+1)[1:]
	for _, transfer := range []func(int, []byte) (int, error){unix.Write, unix.Read} {
		_, err := transfer(descriptor, unalignedData)
		require.NoError(t, err)
		require.EqualValues(t, largeRequestLength, handler.lastLength.Swap(0))
	}
}

func TestBlockedCallersHoldNoLargeBuffers(t *testing.T) {
	const callerCount = 2000
	handler := &stalledHandler{emptyHandler: newEmptyHandler(), released: make(chan struct{})}
	connection := startConnection(t, Options{MaxRequestLength: largeRequestLength}, handler)
	descriptor := openEmptyFile(t, connection)
	var callers errgroup.Group
	defer func() { assert.NoError(t, callers.Wait()) }()
	defer close(handler.released)
	for range callerCount {
		callers.Go(func() error {
			_, err := unix.Pread(descriptor, make([]byte, 1), 0)
			return err
		})
	}
	waitUntil(t, "every caller is blocked", func() bool { return handler.blockedCount.Load() == callerCount })
	require.EqualValues(t, callerCount, connection.buffers.small.usedCount.Load())
	require.LessOrEqual(t, connection.buffers.large.usedCount.Load(), int32(maxReaderCount))
}

// logHook is an io.Writer that calls itself for each log line.
type logHook func()

func (h logHook) Write(line []byte) (int, error) {
	h()
	return len(line), nil
}

func TestConnectionOutlastsFailedAllocation(t *testing.T) {
	requirePrivileges(t)
	var connection *Connection
	var hasFailed atomic.Bool
	logger := slog.New(slog.NewTextHandler(logHook(func() {
		hasFailed.Store(true)
		connection.buffers.large.bufferLength = largeRequestLength + messageOverhead
	}), nil))
	connection, err := MountDetached(Options{MaxRequestLength: largeRequestLength, Logger: logger})
	require.NoError(t, err)
	connection.buffers.large.bufferLength = 1 << 62
	var serving sync.WaitGroup
	serving.Go(func() { connection.Serve(newEmptyHandler(), fuse.MountOptions{}, func() {}, func() {}) })
	defer serving.Wait()
	defer func() { assert.NoError(t, connection.Unmount()) }()
	result := make(chan error, 1)
	go func() { result <- unix.Fstatat(connection.detachedRoot, "file", new(unix.Stat_t), 0) }()
	waitUntil(t, "the call has returned", func() bool { return len(result) > 0 })
	require.NoError(t, <-result)
	require.True(t, hasFailed.Load())
}
