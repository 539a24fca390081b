package fs_test

import (
	"errors"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/storage/vfs"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// scaledDisk is a disk of which the test counts the used bytes.
type scaledDisk struct {
	vfs.FS
	usedBytes *atomic.Uint64
}

const scaledDiskBytes = 1 << 30

func (d scaledDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: scaledDiskBytes, AvailBytes: scaledDiskBytes - d.usedBytes.Load()}, nil
}

func TestSmallFilesOfOneDirectoryFillAllDisks(t *testing.T) {
	t.Parallel()
	for nodeCount := 4; nodeCount <= 7; nodeCount++ {
		t.Run(strconv.Itoa(nodeCount)+" nodes", func(t *testing.T) {
			t.Parallel()
			require.NoError(t, checkDirectoryFillsDisks(t, nodeCount))
		})
	}
}

// checkDirectoryFillsDisks returns an error if a create fails before 85% of the space is used.
// Each file counts as fileBytes on the nodes of its inode.
func checkDirectoryFillsDisks(t *testing.T, nodeCount int) error {
	const fileBytes, usableBytes = 2 << 20, scaledDiskBytes / 8 * 7
	var usedShare float64
	synctest.Test(t, func(t *testing.T) {
		usedBytes := make([]atomic.Uint64, nodeCount)
		cluster := testcluster.Start(t, testcluster.Config{NodeCount: nodeCount, MetadataRangeCount: 28, ConfigureNode: func(index int, config *node.Config) {
			config.FS = scaledDisk{config.FS, &usedBytes[index]}
		}})
		fileSystem, err := fs.Open(t.Context(), fs.Config{KV: cluster.NewClient()})
		require.NoError(t, err)
		defer fileSystem.Close()
		for fileCount := 0; ; fileCount++ {
			file, _, err := fileSystem.Create(t.Context(), fs.Credentials{}, fs.RootInode, strconv.Itoa(fileCount), syscall.O_WRONLY, 0o644)
			if err != nil {
				require.ErrorIs(t, err, kvclient.ErrNoSpace)
				usedShare = float64(3*fileCount*fileBytes) / float64(nodeCount*usableBytes)
				return
			}
			require.NoError(t, file.Close(t.Context()))
			if fileCount*fileBytes < usableBytes/4 {
				require.Zero(t, schema.GetLocalityPrefix(file.GetInode()), "a file stays with its directory while that has space")
			}
			for _, index := range cluster.ListReplicaNodes(file.GetInode()) {
				usedBytes[index].Add(fileBytes)
			}
			time.Sleep(50 * time.Millisecond)
		}
	})
	t.Logf("%d nodes: %.1f%% of the space is used", nodeCount, 100*usedShare)
	if usedShare < 0.85 {
		return errors.New("a create has failed with ENOSPC before 85% of the space was used")
	}
	return nil
}
