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

// emptyHandler answers that every name is a directory, and does nothing else.
type emptyHandler struct{ fuse.RawFileSystem }

func (emptyHandler) Lookup(_ <-chan struct{}, header *fuse.InHeader, _ string, out *fuse.EntryOut) fuse.Status {
	out.NodeId, out.Mode, out.Nlink = header.NodeId+1, unix.S_IFDIR|0o755, 2
	return fuse.OK
}

func (emptyHandler) GetAttr(_ <-chan struct{}, _ *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	out.Mode, out.Nlink = unix.S_IFDIR|0o755, 2
	return fuse.OK
}

// BenchmarkEmptyRequest measures the kernel and the transport alone, which bound every metadata call.
func BenchmarkEmptyRequest(b *testing.B) {
	if _, err := os.Stat(fuseDevicePath); err != nil || !canMountDirectly() {
		b.Skip("needs CAP_SYS_ADMIN and /dev/fuse")
	}
	connection, err := openConnection(b.TempDir(), filesystemSubtype, false)
	require.NoError(b, err)
	var serving sync.WaitGroup
	serving.Go(func() {
		connection.serve(emptyHandler{fuse.NewDefaultRawFileSystem()}, slog.Default(), func() {}, func() {})
	})
	const requestsPerStat = 3
	path := filepath.Join(connection.mountPoint, "directory", "name")
	statError := connection.runIsolated(func() error {
		var status unix.Stat_t
		for b.Loop() {
			if err := unix.Stat(path, &status); err != nil {
				return err
			}
		}
		return nil
	})
	require.NoError(b, connection.unmount())
	serving.Wait()
	require.NoError(b, statError)
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*requestsPerStat), "ns/request")
}
