package fs_test

import (
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func TestCreateBesideAnOverfilledNodeAvoidsDeadNodes(t *testing.T) {
	const nodeCount = 5
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var usedBytes [nodeCount]atomic.Uint64
		cluster := testcluster.Start(t, testcluster.Config{NodeCount: nodeCount, MetadataRangeCount: 28, ConfigureNode: func(index int, config *node.Config) {
			config.FS = scaledDisk{config.FS, &usedBytes[index]}
		}})
		fileSystem, err := fs.Open(t.Context(), fs.Config{KV: cluster.NewClient()})
		require.NoError(t, err)
		defer fileSystem.Close()
		createFile := func(name string) {
			file, _, err := fileSystem.Create(t.Context(), fs.Credentials{}, fs.RootInode, name, syscall.O_WRONLY, 0o644)
			require.NoError(t, err)
			require.NoError(t, file.Close(t.Context()))
		}
		createFile("first")
		directoryIndexes := cluster.ListReplicaNodes(fs.RootInode)
		usedBytes[directoryIndexes[0]].Store(scaledDiskBytes / 2)
		for index := range nodeCount {
			if !slices.Contains(directoryIndexes, index) {
				cluster.CrashNode(index)
			}
		}
		time.Sleep(5 * time.Second)
		for index := range 60 {
			createFile(strconv.Itoa(index))
		}
	})
}
