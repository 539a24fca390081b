package fusedev

import (
	"sync"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// emptyHandler answers that "file" is an endless file and every other name a directory, and does nothing else.
type emptyHandler struct{ fuse.RawFileSystem }

const (
	emptyFileNodeID    = 1 << 32
	largeRequestLength = 32 << 20
)

func fillEmptyAttributes(out *fuse.Attr, nodeID uint64) {
	if out.Mode, out.Nlink = unix.S_IFDIR|0o755, 2; nodeID == emptyFileNodeID {
		out.Mode, out.Nlink = unix.S_IFREG|0o644, 1
	}
}

func (emptyHandler) Lookup(_ <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if out.NodeId = header.NodeId + 1; name == "file" {
		out.NodeId = emptyFileNodeID
	}
	fillEmptyAttributes(&out.Attr, out.NodeId)
	return fuse.OK
}

func (emptyHandler) GetAttr(_ <-chan struct{}, input *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	fillEmptyAttributes(&out.Attr, input.NodeId)
	return fuse.OK
}

func (emptyHandler) Open(_ <-chan struct{}, _ *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	out.OpenFlags = fuse.FOPEN_DIRECT_IO
	return fuse.OK
}

func (emptyHandler) Read(_ <-chan struct{}, _ *fuse.ReadIn, destination []byte) (fuse.ReadResult, fuse.Status) {
	return fuse.ReadResultData(destination), fuse.OK
}

func requirePrivileges(t testing.TB) {
	if err := CheckPrivileges(); err != nil {
		t.Skip(err)
	}
}

// startConnection serves a detached mount until the end of the test.
func startConnection(t testing.TB, options Options, handler fuse.RawFileSystem) *Connection {
	return startConnectionWith(t, options, handler, fuse.MountOptions{})
}

func startConnectionWith(t testing.TB, options Options, handler fuse.RawFileSystem, protocol fuse.MountOptions) *Connection {
	requirePrivileges(t)
	connection, err := MountDetached(options)
	require.NoError(t, err)
	var serving sync.WaitGroup
	serving.Go(func() { connection.Serve(handler, protocol, func() {}, func() {}) })
	t.Cleanup(func() {
		require.NoError(t, connection.Unmount())
		serving.Wait()
	})
	return connection
}

// runOnEmptyMount measures the kernel and the transport alone, which bound every call.
func runOnEmptyMount(b *testing.B, run func(root int) error) {
	connection := startConnection(b, Options{MaxRequestLength: largeRequestLength}, newEmptyHandler())
	require.NoError(b, RunIsolated(func() error { return run(connection.detachedRoot) }))
}

func BenchmarkEmptyRequest(b *testing.B) {
	const requestsPerStat = 5
	runOnEmptyMount(b, func(root int) (err error) {
		var status unix.Stat_t
		for err == nil && b.Loop() {
			err = unix.Fstatat(root, "directory/name", &status, 0)
		}
		return err
	})
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*requestsPerStat), "ns/request")
}

func BenchmarkEmptyRead(b *testing.B) {
	destination := make([]byte, 32<<10)
	b.SetBytes(int64(len(destination)))
	runOnEmptyMount(b, func(root int) error {
		descriptor, err := unix.Openat(root, "file", unix.O_RDONLY, 0)
		if err != nil {
			return err
		}
		defer unix.Close(descriptor)
		for err == nil && b.Loop() {
			_, err = unix.Read(descriptor, destination)
		}
		return err
	})
}
