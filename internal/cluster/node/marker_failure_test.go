package node_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/monitor"
	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/vfs"
	"github.com/nereidfs/nereid/internal/storage/vfs/errorfs"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

const markerDirectory = "/markers"

// runWithMarkerFaults calls inject for the operations on the marker directory of the node at faultyIndex, which begins as -1.
func runWithMarkerFaults(t *testing.T, inject func(operation errorfs.Op, isFaulty func() bool) error, test func(t *testing.T, cluster *testcluster.Cluster, faultyIndex *atomic.Int64)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var faultyIndex atomic.Int64
		faultyIndex.Store(-1)
		cluster := testcluster.Start(t, testcluster.Config{ConfigureNode: func(index int, config *node.Config) {
			isFaulty := func() bool { return faultyIndex.Load() == int64(index) }
			config.MarkerDirectory = markerDirectory
			config.FS = errorfs.Wrap(config.FS, func(operation errorfs.Op) error {
				if !isFaulty() || !strings.HasPrefix(operation.Path, markerDirectory) {
					return nil
				}
				return inject(operation, isFaulty)
			})
		}})
		defer faultyIndex.Store(-1)
		test(t, cluster, &faultyIndex)
	})
}

func failMarkerOperation(errorfs.Op, func() bool) error { return syscall.EROFS }

// stallMarkerOperation omits the renames, which hold a mutex that would stop virtual time.
func stallMarkerOperation(operation errorfs.Op, isFaulty func() bool) error {
	for !strings.Contains(operation.Path, "/log-") && isFaulty() {
		time.Sleep(100 * time.Millisecond)
	}
	return nil
}

func findMarkerProblem(cluster *testcluster.Cluster) *monitor.Problem {
	problems := monitor.Diagnose(*cluster.GetStatus()).Problems
	if index := slices.IndexFunc(problems, func(problem monitor.Problem) bool { return problem.Kind == "marker_failed" }); index >= 0 {
		return &problems[index]
	}
	return nil
}

func TestFaultyMarkerIsTheFailureOfOneNode(t *testing.T) {
	for cause, inject := range map[string]func(errorfs.Op, func() bool) error{"has stalled": stallMarkerOperation, "read-only file system": failMarkerOperation} {
		t.Run(cause, func(t *testing.T) {
			runWithMarkerFaults(t, inject, func(t *testing.T, cluster *testcluster.Cluster, faultyIndex *atomic.Int64) {
				client := cluster.NewClient()
				putValue(t, client, "old")
				leaderIndex := cluster.WaitForLeader(testGroup)
				faultyIndex.Store(int64(leaderIndex))
				for _, duration := range []time.Duration{3 * time.Second, time.Minute} {
					putValue(t, client, "with two markers")
					time.Sleep(duration)
					require.NotEqual(t, leaderIndex, cluster.WaitForLeader(testGroup))
					problem := findMarkerProblem(cluster)
					require.NotNil(t, problem)
					require.Equal(t, []string{cluster.GetNodeName(leaderIndex)}, problem.Addresses)
					require.Contains(t, problem.Action, cause)
				}

				cluster.StopNode((leaderIndex + 1) % 3)
				put := kvclient.Put(testGroup, []byte("key"), &wire.Value{Data: []byte("with one marker")})
				_, err := client.Commit(t.Context(), &wire.Transaction{AnchorGroup: testGroup, Operations: []*wire.Operation{put}})
				require.ErrorIs(t, err, kvclient.ErrUnavailable)

				faultyIndex.Store(-1)
				putValue(t, client, "new")
				cluster.WaitUntil("the marker is writable", func() bool { return findMarkerProblem(cluster) == nil })
			})
		})
	}
}

func TestNodeWithAFailingMarkerCanStopAndCannotStart(t *testing.T) {
	runWithMarkerFaults(t, failMarkerOperation, func(t *testing.T, cluster *testcluster.Cluster, faultyIndex *atomic.Int64) {
		faultyIndex.Store(0)
		putValue(t, cluster.NewClient(), "value")
		cluster.WaitUntil("the marker has failed", func() bool { return findMarkerProblem(cluster) != nil })
		cluster.StopNode(0)
		config := cluster.GetDisk(0).BuildOfflineConfig()
		config.ListenAddress, config.Network, config.MarkerDirectory = cluster.GetNodeName(0), cluster.Network.NewEndpoint(cluster.GetNodeName(0)), markerDirectory
		config.FS = errorfs.Wrap(config.FS, func(operation errorfs.Op) error {
			if strings.HasSuffix(operation.Path, "/last-write") {
				return syscall.EIO
			}
			return nil
		})
		requireRefusedStart(t, config, syscall.EIO)
	})
}

func requireRefusedStart(t *testing.T, config node.Config, expected error) {
	started, err := node.Start(config)
	if err == nil {
		require.NoError(t, started.Close())
	}
	require.ErrorIs(t, err, expected)
	require.ErrorContains(t, err, "--marker-directory")
}

func TestUnwritableMarkerDirectoryRefusesTheStart(t *testing.T) {
	config := (&testcluster.Disk{FS: vfs.Default, Directory: t.TempDir()}).BuildOfflineConfig()
	config.ListenAddress, config.MarkerDirectory = "127.0.0.1:0", filepath.Join(os.DevNull, "marker")
	requireRefusedStart(t, config, syscall.ENOTDIR)
}

func TestDeletedMarkerDirectoryIsReplacedBeforeTheNextAcknowledgement(t *testing.T) {
	directory := t.TempDir()
	runRealCluster(t, directory, func(t *testing.T, c *realCluster) {
		c.killNodes(2)
		c.StopNode(0)
		c.runScript(0, `cp -a store $BACKUP`)
		c.RestartNode(0)
		synctest.Wait()
		require.NoError(t, os.RemoveAll(directory))
		putValue(t, c.client, "new")
		c.killNodes(0, 1)
		c.runScript(0, `rsync -ac --delete --exclude=/marker $BACKUP/store/ store; mv store/marker/* store/marker/$(ls $BACKUP/store/marker)`)
		c.requireNoOldValue()
	})
}
