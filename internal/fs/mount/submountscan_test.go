package mount

import (
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
)

func TestFirstLookupOfADirectoryWaitsForNoScan(t *testing.T) {
	s := &server{nodes: newNodeTable(fs.RootInode), submounts: openSubmountTable()}
	defer s.submounts.close()
	s.submounts.mutex.Lock() // A scan holds it.
	result := make(chan error, 1)
	go func() {
		attributes := &fs.Attributes{Inode: fs.RootInode + 1, Mode: unix.S_IFDIR}
		result <- s.keepSubmounts(t.Context(), &fuse.InHeader{}, s.nodes.findNode(fuse.FUSE_ROOT_ID), "directory", nil, attributes)
	}()
	select {
	case err := <-result:
		require.NoError(t, err)
	case <-time.After(time.Minute):
		t.Fatal("keepSubmounts waits for submountTable.mutex")
	}
}
