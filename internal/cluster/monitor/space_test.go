package monitor_test

import (
	"bytes"
	"crypto/rand"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/monitor"
	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/storage/vfs/errorfs"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func openFileSystem(t *testing.T, cluster *testcluster.Cluster) *fs.FileSystem {
	fileSystem, err := fs.Open(t.Context(), fs.Config{KV: cluster.NewClient()})
	require.NoError(t, err)
	t.Cleanup(func() { fileSystem.Close() })
	return fileSystem
}

func writeNewFile(t *testing.T, fileSystem *fs.FileSystem, length int64) error {
	file, _, err := fileSystem.Create(t.Context(), fs.Credentials{}, fs.RootInode, rand.Text(), syscall.O_RDWR, 0o644)
	if err != nil {
		return err
	}
	return file.Write(t.Context(), fs.Credentials{}, bytes.NewReader(make([]byte, length)), 0, length)
}

func TestStalledDataDriveIsAnError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isStalled atomic.Bool
		cluster := testcluster.Start(t, testcluster.Config{ConfigureNode: func(index int, config *node.Config) {
			config.FS = errorfs.Wrap(config.FS, func(operation errorfs.Op) error {
				for index == 1 && isStalled.Load() && strings.Contains(operation.Path, "/payload/") {
					time.Sleep(100 * time.Millisecond)
				}
				return nil
			})
		}})
		defer isStalled.Store(false)
		isStalled.Store(true)
		status, problem := waitForProblem(t, cluster, "drive_stalled")
		assert.Equal(t, monitor.Degraded, status.Health)
		assert.Equal(t, []string{"node1"}, problem.Addresses)
		isStalled.Store(false)
		cluster.WaitUntil("the drive answers", func() bool { return len(getStatus(t, cluster).Problems) == 0 })
	})
}

func TestLargeWriteWithoutSpaceIsAnError(t *testing.T) {
	for name, length := range map[string]int64{"refused by the nodes": 32 << 20, "refused by the client": 64 << 20} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := testcluster.Start(t, testcluster.Config{RunsMaintenance: true, ConfigureNode: func(_ int, config *node.Config) { config.CapacityBytes = 32 << 20 }})
				fileSystem, result := openFileSystem(t, cluster), make(chan error, 1)
				time.AfterFunc(time.Second, func() { result <- writeNewFile(t, fileSystem, length) })
				activity, err := monitor.MeasureActivity(t.Context(), cluster.Admin, cluster.ListAddresses(), 8*time.Second, 10)
				require.NoError(t, err)
				require.ErrorIs(t, <-result, kvclient.ErrNoSpace)
				assert.Positive(t, activity.ErrorsPerSecond)
				assert.Equal(t, monitor.Degraded, getStatus(t, cluster).Health)
				cluster.WaitUntil("no write has failed recently", func() bool { return len(getStatus(t, cluster).Problems) == 0 })
			})
		})
	}
}

func TestUsedSpaceSurvivesTheLossOfNodes(t *testing.T) {
	for name, testCase := range map[string]struct {
		config    testcluster.Config
		lostCount int
	}{
		"repaired":           {testcluster.Config{NodeCount: 4, RunsPlacement: true}, 1},
		"without a majority": {testcluster.Config{NodeCount: 4}, 2},
		"without a replica":  {testcluster.Config{NodeCount: 4}, 3},
		"coded":              {testcluster.Config{NodeCount: 8, CodedRangeCount: 4}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				testCase.config.DataRangeCount = 8
				testCase.config.ConfigureNode = func(_ int, config *node.Config) { config.RepairDelay = 5 * time.Second }
				cluster := testcluster.Start(t, testCase.config)
				fileSystem := openFileSystem(t, cluster)
				for range 32 {
					require.NoError(t, writeNewFile(t, fileSystem, 512<<10))
				}
				time.Sleep(30 * time.Second)
				expectedBytes := getStatus(t, cluster).FileSpace.UsedBytes
				for index := range testCase.lostCount {
					cluster.CrashNode(index)
				}
				time.Sleep(30 * time.Second)
				status := getStatus(t, cluster)
				require.False(t, slices.ContainsFunc(status.Nodes, func(m monitor.NodeStatus) bool { return m.Liveness == "unreachable" }))
				assert.InEpsilon(t, expectedBytes, status.FileSpace.UsedBytes, 0.1)
			})
		})
	}
}
