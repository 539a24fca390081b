package fs_test

import (
	"context"
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// checkDistantClient requires prompt calls of a client whose requests take 20 ms longer, while each rival repeats its step.
func checkDistantClient(t *testing.T, cluster *testCluster, distant *testClient, call func(), rivalSteps ...func()) {
	cluster.Network.SetMessageFaults(memnet.MessageFaults{
		DelayProbability: 1, MinDelay: 20 * time.Millisecond,
		Matches: func(source, _ string, _ rpc.Method) bool { return source == distant.process.Name },
	})
	ctx, cancel := context.WithCancel(t.Context())
	var competingCalls sync.WaitGroup
	defer competingCalls.Wait()
	defer cancel()
	for _, step := range rivalSteps {
		competingCalls.Go(func() {
			for ctx.Err() == nil {
				step()
			}
		})
	}
	for range 3 {
		startTime := time.Now()
		call()
		require.Less(t, time.Since(startTime), time.Second, "virtual time")
	}
}

func TestDistantClientLocksBesideBusyClient(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cycleLock := func(file *fs.File, offset int64) func() {
			return func() {
				for _, lockType := range []fs.LockType{fs.LockWrite, fs.LockUnlock} {
					assert.NoError(t, file.SetLock(t.Context(), makeRecordLock(lockType, 1, offset, offset), false))
				}
			}
		}
		distant := cluster.openClient()
		checkDistantClient(t, cluster, distant, cycleLock(distant.openFile("file"), 0), cycleLock(cluster.openClient().openFile("file"), 100))
	})
}

func TestDistantClientRenamesOntoContestedName(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		clients := cluster.openClients(4)
		clients[0].makeDirectory("/shared")
		var steps []func()
		for index, client := range clients {
			// The inodes of these directories are spread over the ranges.
			source := fmt.Sprintf("/%d/new", index)
			client.makeDirectory(fmt.Sprint("/", index))
			steps = append(steps, func() {
				client.makeSymlink(source, "target")
				client.renamePath(source, "/shared/latest")
			})
		}
		checkDistantClient(t, cluster, clients[0], steps[0], steps[1:]...)
	})
}

func TestReservationOfCrashedClientExpires(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		file, crashed := cluster.openClient().openFile("file"), cluster.StartClient()
		_, err := crashed.KV.Reserve(t.Context(), file.GetInode(), schema.LockTableKey(), time.Second)
		require.NoError(t, err)
		crashed.Crash()
		startTime := time.Now()
		require.NoError(t, file.SetLock(t.Context(), exclusiveFlock(1), false))
		require.InDelta(t, 1, time.Since(startTime).Seconds(), 0.1)
		_, err = cluster.kv.Reserve(t.Context(), file.GetInode(), schema.LockTableKey(), time.Hour)
		require.ErrorIs(t, err, kvclient.ErrInvalidRequest)
	})
}

func TestQueuedReservationsOfPausedClientsExpireTogether(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		file := cluster.openClient().openFile("file")
		// The leader sees a paused client as one that keeps its requests open and sends no further one.
		var pausedCalls sync.WaitGroup
		ctx, cancel := context.WithCancel(t.Context())
		defer pausedCalls.Wait()
		defer cancel()
		leaderID := cluster.GetNode(cluster.WaitForLeader(file.GetInode())).GetGossipCache().FindRoute(file.GetInode()).LeaderNodeId
		for range 4 {
			client := cluster.StartClient().KV
			for range 16 {
				reserve := &wire.ReserveRequest{Key: schema.LockTableKey(), ReservationId: client.NewID(), DurationNanoseconds: int64(time.Second)}
				pausedCalls.Go(func() {
					_, _, _ = client.Forward(ctx, leaderID, &wire.RangeRequest{Group: file.GetInode(), Body: &wire.RangeRequest_Reserve{Reserve: reserve}})
				})
			}
		}
		time.Sleep(100 * time.Millisecond)
		startTime := time.Now()
		var liveCalls sync.WaitGroup
		liveCalls.Go(func() { assert.NoError(t, file.SetLock(t.Context(), exclusiveFlock(1), false)) })
		liveCalls.Go(func() {
			reservation, err := cluster.kv.Reserve(t.Context(), file.GetInode(), schema.LockTableKey(), time.Second)
			assert.NoError(t, err)
			reservation.Release()
		})
		liveCalls.Wait()
		require.InDelta(t, 1, time.Since(startTime).Seconds(), 0.3, "virtual time")
	})
}

func TestReservationDelaysNoRevocationAndEndsWithItsCommit(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		stream := cluster.openClient().startStream("/file")
		inode, startTime := stream.file.GetInode(), time.Now()
		reservation, err := cluster.kv.Reserve(t.Context(), inode, schema.StatKey(), wire.MaxReservationDuration)
		require.NoError(t, err)
		stream.requireContent(cluster.openClient(), "/file")
		touch := kvclient.Update(inode, schema.StatKey(), kvclient.SetFieldToTimestamp(schema.StatFieldChangeTime))
		_, err = cluster.kv.Commit(t.Context(), &wire.Transaction{AnchorGroup: inode, Operations: []*wire.Operation{touch}, ReservationId: reservation.GetID()})
		require.NoError(t, err)
		stream.extend(1)
		require.Less(t, time.Since(startTime), time.Second, "virtual time")
	})
}

func TestListingsOfOneDirectoryShareHoldsAndKeepTheirSnapshots(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		const nameCount = 2100
		client := cluster.openClient()
		inode := client.makeDirectory("/large")
		create := func(name string) {
			_, err := client.MakeNode(t.Context(), superuser, inode, name, syscall.S_IFIFO|0o644, 0)
			assert.NoError(t, err)
		}
		runConcurrently(nameCount, func(index int) { create(fmt.Sprint(index)) })
		directories := make([]*fs.Directory, 6)
		for index := range directories {
			var err error
			directories[index], err = client.OpenDirectory(t.Context(), superuser, inode)
			require.NoError(t, err)
			require.NoError(t, getError(directories[index].ReadEntries(t.Context(), 0)))
			create(fmt.Sprint("z", index))
		}
		require.Equal(t, 2, cluster.CountHolds(inode))
		time.Sleep(2 * time.Minute)
		for index, directory := range directories {
			assert.Len(t, readNames(t, directory, 2), nameCount+index)
			directory.Close()
			time.Sleep(time.Second)
		}
		require.Zero(t, cluster.CountHolds(inode))
	})
}

func TestDistantClientReplacesContestedName(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		clients := cluster.openClients(4)
		var steps []func()
		for _, client := range clients {
			steps = append(steps, func() {
				transaction, err := client.BeginWrite(t.Context(), superuser, "/latest", 0o644, true)
				if assert.NoError(t, err) {
					assert.NoError(t, transaction.Commit(t.Context()))
				}
			})
		}
		checkDistantClient(t, cluster, clients[0], steps[0], steps[1:]...)
	})
}
