package fs_test

import (
	"context"
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/maintenance"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/replication/liveness"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/net/wire"
)

func TestDeadClientIsCleanedUp(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		survivor, victim := cluster.openClient(), cluster.openClient()
		unlinked, locked := victim.openFile("unlinked"), victim.openFile("locked")
		require.NoError(t, locked.SetLock(t.Context(), exclusiveFlock(1), false))
		survivor.unlinkPath("unlinked")
		time.Sleep(observationTime)

		victim.process.Crash()
		crashTime := time.Now()
		require.NoError(t, survivor.openFile("locked").SetLock(t.Context(), exclusiveFlock(1), true))
		cluster.waitUntilReclaimed(unlinked.GetInode())
		assert.Less(t, time.Since(crashTime), sessionExpiryBound)
		cluster.WaitUntil("only the survivor's heartbeat and pin remain", func() bool { return cluster.countSessionKeys() == 2 })
	})
}

func TestClosedClientReleasesEverythingAtOnce(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.openClient()
		file := client.openFile("file")
		require.NoError(t, file.SetLock(t.Context(), exclusiveFlock(1), false))
		client.Close()
		time.Sleep(time.Second)
		assert.Zero(t, cluster.countSessionKeys())
		assert.Equal(t, []string{string(schema.AccessKey()), string(schema.StatKey())}, cluster.listKeys(file.GetInode()))
	})
}

func TestOutageExpiresNoSession(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.openClient()
		file := client.openFile("file")
		require.NoError(t, file.SetLock(t.Context(), exclusiveFlock(1), false))
		client.unlinkPath("file")
		for _, crashedNodes := range [][]int{{0, 1}, {0, 1, 2}} {
			cluster.CrashNode(crashedNodes...)
			assertErrno(t, syscall.EIO, writeAt(t, file, []byte("data"), 0))
			time.Sleep(observationTime)
			for _, index := range crashedNodes {
				cluster.RestartNode(index)
			}
			time.Sleep(observationTime)
			assert.NoError(t, writeAt(t, file, []byte("data"), 0))
		}
	})
}

func TestReadsFailOneLeaseAfterTheMajorityIsLost(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client, ctx := cluster.openClient(), t.Context()
		inode := client.writeFile("file", []byte("data"))
		file := client.openFile("file")
		reads := []func() error{
			func() error { return getError(file.ReadAt(ctx, make([]byte, 4), 0)) },
			func() error { return getError(client.GetAttributes(ctx, inode)) },
			func() error { return getError(client.Lookup(ctx, superuser, fs.RootInode, "file")) },
			func() error { return getOpenError(client.OpenFile(ctx, superuser, inode, syscall.O_RDONLY)) },
		}
		// The leader survives, so it can keep granting leases until its own one expires.
		leader := cluster.WaitForLeader(inode)
		for _, read := range reads {
			require.NoError(t, read())
		}
		cluster.CrashNode((leader+1)%3, (leader+2)%3)
		leaseExpiry := time.Now().Add(liveness.GrantDuration)
		runConcurrently(len(reads), func(index int) {
			for time.Now().Before(leaseExpiry) && reads[index]() == nil {
				time.Sleep(time.Millisecond)
			}
			assertErrno(t, syscall.EIO, reads[index]())
		})
	})
}

func TestExpiredClientIsFencedAndStartsANewSession(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		paused, other, ctx := cluster.openClient(), cluster.openClient(), t.Context()
		locked, unlinked, plain := paused.openFile("locked"), paused.openFile("unlinked"), paused.openFile("plain")
		require.NoError(t, locked.SetLock(ctx, exclusiveFlock(1), false))
		transaction, err := locked.Begin(ctx, superuser)
		require.NoError(t, err)
		require.NoError(t, transaction.WriteAt(ctx, []byte("stale"), 0))

		cluster.Network.Isolate(paused.process.Name)
		other.unlinkPath("unlinked")
		successor := other.openFile("locked")
		require.NoError(t, successor.SetLock(ctx, exclusiveFlock(1), true))
		require.NoError(t, writeAt(t, successor, []byte("fresh"), 0))
		cluster.waitUntilReclaimed(unlinked.GetInode())
		cluster.Heal()

		assert.ErrorIs(t, transaction.Commit(ctx), fs.ErrSessionExpired)
		// The first pass precedes the new session, and the second follows it.
		for range 2 {
			require.NoError(t, locked.ReleaseLocks(ctx, 1))
			assert.ErrorIs(t, writeAt(t, locked, []byte("stale"), 0), fs.ErrSessionExpired)
			assert.ErrorIs(t, writeAt(t, locked, make([]byte, 1<<20), 0), fs.ErrSessionExpired)
			assert.ErrorIs(t, writeAt(t, locked, nil, 0), fs.ErrSessionExpired)
			assert.ErrorIs(t, locked.Allocate(ctx, superuser, 0, 0, 100), fs.ErrSessionExpired)
			assert.ErrorIs(t, getError(paused.SetAttributes(ctx, superuser, locked.GetInode(), fs.AttributeChanges{Size: new(int64), File: locked})), fs.ErrSessionExpired)
			assert.ErrorIs(t, locked.SetLock(ctx, fs.Lock{IsFlock: true, Owner: 1}, false), fs.ErrSessionExpired)
			assertErrno(t, syscall.ESTALE, writeAt(t, unlinked, []byte("lost"), 0))
			assert.NoError(t, writeAt(t, plain, []byte("kept"), 0))
			time.Sleep(observationTime)
		}
		assert.Equal(t, "fresh", string(readAll(t, successor)))

		// The new session pins the files that were already open, and can lock.
		other.unlinkPath("plain")
		require.NoError(t, successor.Close(ctx))
		require.NoError(t, paused.openFile("locked").SetLock(ctx, exclusiveFlock(2), false))
		require.NoError(t, locked.Close(ctx))
		time.Sleep(observationTime)
		assert.Equal(t, "kept", string(readAll(t, plain)))
		assertErrno(t, syscall.EAGAIN, other.openFile("locked").SetLock(ctx, exclusiveFlock(3), false))
	})
}

func (c *testCluster) listHeartbeats() (rows []*wire.Row) {
	for index := range schema.SessionGroupCount {
		prefix := schema.HeartbeatPrefix()
		results, err := c.kv.Read(c.t.Context(), kvclient.ScanKeys(schema.FirstSessionGroup+index, prefix, wire.GetPrefixEnd(prefix), 0))
		require.NoError(c.t, err)
		rows = append(rows, results[0].Rows...)
	}
	return rows
}

// expireAll asks for the expiry of the sessions in heartbeats, as if they were far behind.
func (c *testCluster) expireAll(heartbeats []*wire.Row) {
	_, err := maintenance.NewSessionMonitor(c.kv, &maintenance.Metrics{}, slog.New(slog.DiscardHandler)).ExpireSessions(c.t.Context(), heartbeats, 1<<40, 0)
	require.NoError(c.t, err)
}

func TestExpiryFromAStaleHeartbeatHasNoEffect(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		file := cluster.openClient().openFile("file")
		require.NoError(t, file.SetLock(t.Context(), exclusiveFlock(1), false))
		heartbeats := cluster.listHeartbeats()
		time.Sleep(5 * time.Second)
		cluster.expireAll(heartbeats)
		time.Sleep(observationTime)
		assert.NoError(t, writeAt(t, file, []byte("data"), 0))
	})
}

func TestExpiredSessionCannotPin(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.openClient()
		file := client.openFile("file")
		cluster.Network.Isolate(client.process.Name)
		time.Sleep(time.Second)
		heartbeats := cluster.listHeartbeats()
		require.Len(t, heartbeats, 1)
		// The heartbeats are stopped, so the lock call is the first to meet the expired session.
		client.StopHeartbeats()
		cluster.expireAll(heartbeats)
		cluster.WaitUntil("the session is removed", func() bool { return cluster.countSessionKeys() == 0 })
		cluster.Heal()
		require.NoError(t, file.SetLock(t.Context(), exclusiveFlock(1), false))
		assert.Nil(t, cluster.getValue(file.GetInode(), schema.PinKey(schema.ParseTrailingID(heartbeats[0].Key))))

		ctx, cancel := context.WithTimeout(t.Context(), sessionExpiryBound)
		defer cancel()
		assert.NoError(t, cluster.openClient().openFile("file").SetLock(ctx, exclusiveFlock(1), true))
	})
}

func TestSessionsSurviveRepeatedFailovers(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		survivor, victim := cluster.openClient(), cluster.openClient()
		file := survivor.openFile("file")
		require.NoError(t, file.SetLock(t.Context(), exclusiveFlock(1), false))
		victim.process.Crash()
		// No leader lasts as long as the session timeout, so the silence must be counted in the store.
		for range 10 {
			leaderIndex := cluster.WaitForLeader(schema.EpochGroup)
			cluster.CrashNode(leaderIndex)
			time.Sleep(3 * time.Second)
			cluster.RestartNode(leaderIndex)
			time.Sleep(2 * time.Second)
		}
		assert.Len(t, cluster.listHeartbeats(), 1)
		assert.NoError(t, writeAt(t, file, []byte("data"), 0))
	})
}

func TestPinThatOutlivesItsSessionDoesNotPreventReclamation(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.openClient()
		inode := client.writeFile("file", []byte("data"))
		const endedSessionID = 7
		_, err := cluster.kv.CommitIdempotent(t.Context(), kvclient.Put(inode, schema.PinKey(endedSessionID), &wire.Value{}))
		require.NoError(t, err)
		client.unlinkPath("file")
		cluster.WaitUntil("the inode is deleted", func() bool { return len(cluster.listKeys(inode)) == 0 })
	})
}

// The removal of the session has not seen such a pin, so nothing would release a lock under it.
func TestPinThatArrivesAfterItsSessionEndedGuardsNoLock(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.openClient()
		client.StopHeartbeats()
		file := client.openFile("file")
		// Only the first request, which writes the index, arrives.
		var requestCount atomic.Int64
		cluster.Network.SetMessageFaults(memnet.MessageFaults{DropRequestProbability: 1, Matches: func(source, _ string, method rpc.Method) bool {
			return source == client.process.Name && method == kvclient.MethodExecute && requestCount.Add(1) > 1
		}})
		result := make(chan error)
		go func() { result <- file.SetLock(t.Context(), exclusiveFlock(1), false) }()
		cluster.WaitUntil("the pin is indexed", func() bool { return cluster.countSessionKeys() == 2 })
		cluster.WaitUntil("the session is removed", func() bool { return cluster.countSessionKeys() == 0 })
		cluster.Network.SetMessageFaults(memnet.MessageFaults{})
		require.NoError(t, <-result)

		client.process.Crash()
		time.Sleep(sessionExpiryBound)
		assert.NoError(t, cluster.openClient().openFile("file").SetLock(t.Context(), exclusiveFlock(1), false))
	})
}
