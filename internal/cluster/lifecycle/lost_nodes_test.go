package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/cluster/identity"
	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// restartOnlyLostNodes returns a client that has used the ranges that node 0 has recovered. Node 0 is then down.
func (f *fixture) restartOnlyLostNodes() *kvclient.Client {
	client := f.NewClient()
	f.putKey(client, testGroup, "old")
	time.Sleep(time.Second)
	f.CrashNode(1, 2)
	f.recoverInSteps(1, 2)
	f.putKey(client, testGroup, "new")
	time.Sleep(time.Second)
	f.CrashNode(0)
	f.RestartNode(1)
	f.RestartNode(2)
	return client
}

func TestClientThatHasSeenTheRecoveryStopsTheLostNodes(t *testing.T) {
	runWithConfig(t, testcluster.Config{}, checkClientStopsLostNodes)
}

func TestClientThatHasSeenTheRecoveryStopsLostNodesThatWereMovedBeforeIt(t *testing.T) {
	runWithConfig(t, testcluster.Config{UsesRealDirectories: true}, func(t *testing.T, f *fixture) {
		for _, index := range []int{1, 2} {
			f.StopNode(index)
			f.RestoreDisk(index, f.CopyDisk(index))
			f.RestartNode(index)
		}
		time.Sleep(20 * time.Second)
		checkClientStopsLostNodes(t, f)
	})
}

func checkClientStopsLostNodes(t *testing.T, f *fixture) {
	nodeID := f.GetNode(1).GetID()
	for _, client := range []*kvclient.Client{f.restartOnlyLostNodes(), f.NewClient()} {
		_, err := client.Get(t.Context(), testGroup, []byte("key"))
		require.ErrorIs(t, err, kvclient.ErrUnavailable)
	}
	f.RestartNode(0)
	f.WaitUntil("a lost node has a new ID", func() bool { return f.GetNode(1).GetID() != nodeID })
}

func TestClientThatHasSeenARecoveryStopsNoClusterThatWasRestoredFromBeforeIt(t *testing.T) {
	runWithConfig(t, testcluster.Config{UsesRealDirectories: true}, func(t *testing.T, f *fixture) {
		f.putKey(f.NewClient(), testGroup, "restored")
		f.CrashNode(0, 1, 2)
		backups := []*testcluster.Disk{f.CopyDisk(0), f.CopyDisk(1), f.CopyDisk(2)}
		for index := range backups {
			f.RestartNode(index)
		}
		client := f.restartOnlyLostNodes()
		f.CrashNode(1, 2)
		for index, backup := range backups {
			f.RestoreDisk(index, backup)
			f.RunRestore(node.RestoreOptions{RestoreID: 1}, index)
			f.RestartNode(index)
		}
		time.Sleep(10 * time.Second)
		f.CrashNode(0)
		_, err := client.Get(t.Context(), testGroup, []byte("key"))
		require.ErrorIs(t, err, kvclient.ErrUnavailable)
		value, err := f.NewClient().Get(t.Context(), testGroup, []byte("key"))
		require.NoError(t, err)
		require.Equal(t, "restored", string(value.GetData()))
	})
}

// Until the survivor returns, the lost nodes cannot tell this from its failure (docs/failure-model.md).
func TestLostNodesThatReachedOnlyEachOtherYieldToTheSurvivor(t *testing.T) {
	runWithConfig(t, testcluster.Config{}, func(t *testing.T, f *fixture) {
		nodeIDs := []uint64{f.GetNode(1).GetID(), f.GetNode(2).GetID()}
		f.restartOnlyLostNodes().Close()
		f.putKey(f.NewClient(), testGroup, "written to the lost nodes")
		f.RestartNode(0)
		f.WaitUntil("both lost nodes have new IDs", func() bool { return f.GetNode(1).GetID() != nodeIDs[0] && f.GetNode(2).GetID() != nodeIDs[1] })
		f.assertKey(f.NewClient(), testGroup, "new")
	})
}

// outdateBackupOfSoleVoter returns a backup of node 0 as the only survivor. Nodes 3 and 4 have since joined and stored "new", and node 0 is stopped.
func (f *fixture) outdateBackupOfSoleVoter() *testcluster.Disk {
	f.CrashNode(1, 2)
	f.recoverInSteps(1, 2)
	f.putKey(f.NewClient(), testGroup, "old")
	f.StopNode(0)
	backup := f.CopyDisk(0)
	f.RestartNode(0)
	f.AddNode()
	f.AddNode()
	f.waitUntilReplicated()
	f.putKey(f.NewClient(), testGroup, "new")
	f.StopNode(0)
	return backup
}

func requireFenced(t *testing.T, running *node.Node) {
	state, _ := running.GetStoreState()
	require.Equal(t, identity.Fenced, state)
}

func TestOldCopyOfTheOnlySurvivorDoesNotRetireItsOriginal(t *testing.T) {
	runWithConfig(t, testcluster.Config{UsesRealDirectories: true, RunsPlacement: true}, func(t *testing.T, f *fixture) {
		nodeID, backup := f.GetNode(0).GetID(), f.outdateBackupOfSoleVoter()
		copied, err := node.Start(node.Config{
			DataDirectory: backup.Directory, FS: backup.FS, ListenAddress: "copy", Network: f.Network.NewEndpoint("copy"),
			CacheBytes: engine.MinCacheBytes, Logger: f.GetLogger(), JoinAddresses: f.ListAddresses(),
		})
		require.NoError(t, err)
		time.Sleep(time.Minute)
		requireFenced(t, copied)
		require.NoError(t, copied.Close())
		f.RestartNode(0)
		time.Sleep(detectionDelay)
		require.Equal(t, nodeID, f.GetNode(0).GetID())
		f.CrashNode(3)
		f.assertKey(f.NewClient(), testGroup, "new")
	})
}

func TestBackupOfTheOnlySurvivorYieldsToItsLaterPeers(t *testing.T) {
	for name, arePeersDown := range map[string]bool{"running": false, "down at first": true} {
		t.Run(name, func(t *testing.T) {
			runWithConfig(t, testcluster.Config{UsesRealDirectories: true, RunsPlacement: true}, func(t *testing.T, f *fixture) {
				nodeID := f.GetNode(0).GetID()
				backup := f.outdateBackupOfSoleVoter()
				f.RestoreDisk(0, backup)
				if arePeersDown {
					f.CrashNode(3, 4)
				}
				f.RestartNode(0)
				if arePeersDown {
					time.Sleep(detectionDelay)
					f.RestartNode(3)
					f.RestartNode(4)
				}
				time.Sleep(detectionDelay)
				requireFenced(t, f.GetNode(0)) // As the only voter, it may have acknowledged writes alone.
				f.assertKey(f.NewClient(), testGroup, "new")
				f.StopNode(0)
				f.RunReset(0)
				f.RestartNode(0)
				f.waitUntilReplicated()
				require.NotEqual(t, nodeID, f.GetNode(0).GetID())
				f.assertKey(f.NewClient(), testGroup, "new")
			})
		})
	}
}

func TestRecoveryOnACopiedSurvivorNamesTheFlagThatItNeeds(t *testing.T) {
	trustsCopy := false
	configureNode := func(_ int, config *node.Config) { config.TrustsCopiedDirectory = trustsCopy }
	runWithConfig(t, testcluster.Config{UsesRealDirectories: true, ConfigureNode: configureNode}, func(t *testing.T, f *fixture) {
		f.putKey(f.NewClient(), testGroup, "saved")
		time.Sleep(time.Second)
		f.CrashNode(0, 1, 2)
		f.RestoreDisk(0, f.CopyDisk(0))
		f.RestartNode(0)
		time.Sleep(15 * time.Second)
		plan, err := f.planRecovery(1, 2)
		require.NoError(t, err)
		require.ErrorContains(t, plan.Execute(t.Context()), "--trust-copied-directory")
		for _, clusterNode := range f.GetNode(0).GetGossipCache().ListNodes() {
			require.False(t, gossip.IsDeclaredLost(clusterNode.Record), "the refused recovery has declared a node lost")
		}

		f.StopNode(0)
		trustsCopy = true
		f.RestartNode(0)
		time.Sleep(15 * time.Second)
		f.recoverInSteps(1, 2)
		f.assertKey(f.NewClient(), testGroup, "saved")
	})
}
