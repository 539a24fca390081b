package mount

import (
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// emptyHandler answers that "file" is an endless file and every other name a directory, and does nothing else.
type emptyHandler struct{ fuse.RawFileSystem }

const emptyFileNodeID = 1 << 32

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

// runOnEmptyMount measures the kernel and the transport alone, which bound every call.
func runOnEmptyMount(b *testing.B, run func(mountPoint string) error) {
	if _, err := os.Stat(fuseDevicePath); err != nil || !canMountDirectly() {
		b.Skip("needs CAP_SYS_ADMIN and /dev/fuse")
	}
	connection, err := openConnection(b.TempDir(), filesystemSubtype, Flags{})
	require.NoError(b, err)
	var serving sync.WaitGroup
	serving.Go(func() {
		connection.serve(emptyHandler{fuse.NewDefaultRawFileSystem()}, slog.Default(), func() {}, func() {})
	})
	runError := connection.runIsolated(func() error { return run(connection.mountPoint) })
	require.NoError(b, connection.unmount())
	serving.Wait()
	require.NoError(b, runError)
}

func BenchmarkEmptyRequest(b *testing.B) {
	const requestsPerStat = 5
	runOnEmptyMount(b, func(mountPoint string) (err error) {
		path := filepath.Join(mountPoint, "directory", "name")
		var status unix.Stat_t
		for err == nil && b.Loop() {
			err = unix.Stat(path, &status)
		}
		return err
	})
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*requestsPerStat), "ns/request")
}

func BenchmarkEmptyRead(b *testing.B) {
	destination := make([]byte, 32<<10)
	b.SetBytes(int64(len(destination)))
	runOnEmptyMount(b, func(mountPoint string) error {
		descriptor, err := unix.Open(filepath.Join(mountPoint, "file"), unix.O_RDONLY, 0)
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
