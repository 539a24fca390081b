package readgate

import (
	"context"
	"log/slog"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
)

const (
	fileNodeID, otherNodeID, fifoNodeID = 1<<32 + 2, 3, 4
	fileContent                         = "content"
)

func TestMain(m *testing.M) {
	fusedev.RunGuardIfRequested(fusedev.GuardTasks{WatchMount: func(_ []fusedev.Device, files []*os.File) { RunWatchdog(files) }})
	m.Run()
}

// gatedMount is a filesystem in which the name of each file is its node ID, and is the Policy of its gate.
type gatedMount struct {
	fuse.RawFileSystem
	ctx        context.Context
	gate       *Gate
	mountPoint string
	isExpired  atomic.Bool
	eventCount atomic.Int64
	// admissions receives the events while isExpired is set.
	admissions chan admission
	// beforeOwnOpen can hold a function that precedes each OPEN of the gate.
	beforeOwnOpen atomic.Pointer[func(nodeID uint64)]
}

type admission struct {
	Event
	result chan error
}

func fillAttributes(out *fuse.Attr, nodeID uint64) {
	*out = fuse.Attr{Ino: nodeID, Mode: unix.S_IFREG | 0o644, Nlink: 1, Size: uint64(len(fileContent))}
	switch nodeID {
	case fuse.FUSE_ROOT_ID:
		out.Mode = unix.S_IFDIR | 0o755
	case fifoNodeID:
		out.Mode = unix.S_IFIFO | 0o644
	}
}

func (m *gatedMount) Lookup(_ <-chan struct{}, _ *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	out.NodeId, _ = strconv.ParseUint(name, 10, 64)
	fillAttributes(&out.Attr, out.NodeId)
	return fuse.OK
}

func (m *gatedMount) GetAttr(_ <-chan struct{}, input *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	fillAttributes(&out.Attr, input.NodeId)
	return fuse.OK
}

func (m *gatedMount) Open(_ <-chan struct{}, input *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if hook := m.beforeOwnOpen.Load(); hook != nil && m.gate.IsOwnThread(input.Pid) {
		(*hook)(input.NodeId)
	}
	out.OpenFlags = fuse.FOPEN_KEEP_CACHE
	return fuse.OK
}

func (m *gatedMount) Read(<-chan struct{}, *fuse.ReadIn, []byte) (fuse.ReadResult, fuse.Status) {
	return fuse.ReadResultData([]byte(fileContent)), fuse.OK
}

func (m *gatedMount) IsCurrent() bool { return !m.isExpired.Load() }

func (m *gatedMount) AdmitRead(event Event) error {
	m.eventCount.Add(1)
	if m.IsCurrent() {
		return nil
	}
	result := make(chan error)
	m.admissions <- admission{event, result}
	select {
	case err := <-result:
		return err
	case <-m.ctx.Done():
		return m.ctx.Err()
	}
}

func requirePrivileges(t *testing.T) {
	if err := fusedev.CheckPrivileges(); err != nil {
		t.Skip(err)
	}
}

func startGatedMount(t *testing.T, mountPoint string, hasGuard bool) *gatedMount {
	requirePrivileges(t)
	gate, err := New(slog.Default())
	require.NoError(t, err)
	m := &gatedMount{RawFileSystem: fuse.NewDefaultRawFileSystem(), ctx: t.Context(), gate: gate, mountPoint: mountPoint, admissions: make(chan admission, 100)}
	connection, err := fusedev.Mount(mountPoint, fusedev.Options{MaxRequestLength: 1 << 20})
	require.NoError(t, err)
	var serving sync.WaitGroup
	serving.Go(func() { connection.Serve(m, fuse.MountOptions{ExplicitDataCacheControl: true}, func() {}, gate.Stop) })
	t.Cleanup(func() {
		assert.NoError(t, connection.Unmount())
		serving.Wait()
	})
	if hasGuard {
		guard, err := fusedev.StartGuard([]*fusedev.Connection{connection}, gate.GetGuardFiles(), nil)
		require.NoError(t, err)
		t.Cleanup(guard.Stop)
	}
	require.NoError(t, gate.Start(connection, m))
	return m
}

func (m *gatedMount) expireCaches() {
	m.isExpired.Store(true)
	m.gate.Close()
}

func openNode(t *testing.T, mountPoint string, nodeID uint64) int {
	descriptor, err := unix.Open(mountPoint+"/"+strconv.FormatUint(nodeID, 10), unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _ = unix.Close(descriptor) })
	return descriptor
}

func readFile(descriptor int) error {
	_, err := unix.Pread(descriptor, make([]byte, 1), 0)
	return err
}

func startCall(call func() error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- call() }()
	return result
}

func startRead(descriptor int) <-chan error {
	return startCall(func() error { return readFile(descriptor) })
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, 30*time.Second, time.Millisecond, description)
}

func receiveValue[Value any](t *testing.T, values <-chan Value) Value {
	t.Helper()
	waitUntil(t, "a value has arrived", func() bool { return len(values) > 0 })
	return <-values
}

func readText(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	assert.NoError(t, err)
	return string(content)
}
