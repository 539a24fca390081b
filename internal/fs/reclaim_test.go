package fs_test

import (
	"fmt"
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
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
)

// The documented bounds, checked in virtual time.
const (
	reclamationBound   = 7 * time.Second
	sessionExpiryBound = 15 * time.Second
	// observationTime is long enough for maintenance to make any mistake that it is going to make.
	observationTime = 30 * time.Second
)

func TestUnlinkedFileStaysUsableWhileOpen(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		clients := cluster.openClients(3)
		data := makeRandomBytes(1, 1<<20)
		inode := clients[0].writeFile("file", data)
		first, second := clients[1].openFile("file"), clients[2].openFile("file")
		clients[0].unlinkPath("file")

		time.Sleep(observationTime)
		require.NoError(t, writeAt(t, first, []byte("tail"), int64(len(data))))
		require.NoError(t, first.Close(t.Context()))
		time.Sleep(observationTime)
		assert.Equal(t, append(data, "tail"...), readAll(t, second))
		assert.False(t, cluster.getValue(inode, schema.OrphanKey()).IsMarked, "a pinned orphan needs no work")

		require.NoError(t, second.Close(t.Context()))
		assert.Less(t, cluster.waitUntilReclaimed(inode), reclamationBound)
		cluster.WaitUntil("every key of the inode is deleted", func() bool { return len(cluster.listKeys(inode)) == 0 })
		assert.Equal(t, len(clients), cluster.countSessionKeys(), "only the heartbeats remain")
	})
}

func TestOpenIsSafeAtEveryPhaseOfTheHeartbeat(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.GetClock(0).StepWall(300 * time.Millisecond)
		remover, reader := cluster.openClient(), cluster.openClient()
		var files []*fs.File
		for index := range 40 {
			remover.makeDirectory(fmt.Sprint(index))
			path := fmt.Sprint(index, "/file")
			remover.writeFile(path, []byte("data"))
			files = append(files, reader.openFile(path))
			remover.unlinkPath(path)
			time.Sleep(130 * time.Millisecond)
		}
		time.Sleep(observationTime)
		for _, file := range files {
			assert.Equal(t, "data", string(readAll(t, file)))
		}
	})
}

func TestReclamationWaitsForAClientThatCannotPinYet(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		remover, reader := cluster.openClient(), cluster.openClient()
		remover.writeFile("file", []byte("data"))
		file := reader.openFile("file")
		cluster.Network.Isolate(reader.process.Name)
		remover.unlinkPath("file")
		time.Sleep(6 * time.Second)
		cluster.Heal()
		time.Sleep(observationTime)
		assert.Equal(t, "data", string(readAll(t, file)))
	})
}

func TestReplacedFileCanBeOpenedAfterItsLookup(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		writer, reader := cluster.openClient(), cluster.openClient()
		var files []*fs.File
		for range 12 {
			writer.writeFile("file", []byte("old"))
			inode := reader.statPath("file").Inode
			writer.writeFile("new", []byte("new"))
			writer.renamePath("new", "file")
			time.Sleep(1300 * time.Millisecond)
			file, attributes, err := reader.OpenFile(t.Context(), superuser, inode, syscall.O_RDONLY)
			require.NoError(t, err)
			assert.Zero(t, attributes.LinkCount)
			files = append(files, file)
		}
		time.Sleep(observationTime)
		for _, file := range files {
			assert.Equal(t, "old", string(readAll(t, file)))
		}
	})
}

func TestOpenOfAnUnlinkedFileFailsOrKeepsItAlive(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		const fileCount = 80
		writer, reader := cluster.openClient(), cluster.openClient()
		files := make([]*fs.File, fileCount)
		runConcurrently(fileCount, func(index int) {
			inode := writer.writeFile(fmt.Sprint(index), []byte("data"))
			writer.unlinkPath(fmt.Sprint(index))
			time.Sleep(reclamationBound * time.Duration(index) / (fileCount - 1))
			var err error
			if files[index], _, err = reader.OpenFile(t.Context(), superuser, inode, syscall.O_RDONLY); err != nil {
				assertErrno(t, syscall.ESTALE, err)
			}
		})
		assert.NotNil(t, files[0])
		assert.Nil(t, files[fileCount-1])
		time.Sleep(observationTime)
		for _, file := range files {
			if file != nil {
				assert.Equal(t, "data", string(readAll(t, file)))
			}
		}
	})
}

func TestFileWithAnotherLinkIsNotReclaimed(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.openClient()
		inode := client.writeFile("first", []byte("data"))
		require.NoError(t, getError(client.Link(t.Context(), superuser, inode, client.makeDirectory("directory"), "second")))
		client.unlinkPath("first")
		cluster.WaitUntil("the orphan record is discarded", func() bool { return cluster.getValue(inode, schema.OrphanKey()) == nil })
		assert.Equal(t, "data", string(client.readFile("directory/second")))

		client.unlinkPath("directory/second")
		assertErrno(t, syscall.ENOENT, getError(client.Link(t.Context(), superuser, inode, fs.RootInode, "revived")))
		assert.Less(t, cluster.waitUntilReclaimed(inode), reclamationBound)
	})
}

func TestFileIsPinnedAlthoughAPinRoundPrecededItsCreation(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.openClient()
		client.writeFile("first", nil)
		// Only the first store request is late, and that is the creation.
		var isDelayed atomic.Bool
		cluster.Network.SetMessageFaults(memnet.MessageFaults{
			DelayProbability: 1, MinDelay: 3 * time.Second, MaxDelay: 15 * time.Second,
			Matches: func(source, _ string, method rpc.Method) bool {
				return source == client.process.Name && method == kvclient.MethodExecute && !isDelayed.Swap(true)
			},
		})
		startTime := time.Now()
		file, _, err := client.CreateUnnamed(t.Context(), superuser, fs.RootInode, syscall.O_RDWR, 0o644)
		require.NoError(t, err)
		require.Greater(t, time.Since(startTime), 3*time.Second, "the delay spans a pin round")
		time.Sleep(observationTime)
		assert.NoError(t, writeAt(t, file, []byte("data"), 0))
	})
}

func TestUnnamedFileLivesUntilClosedOrLinked(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client, reader, ctx := cluster.openClient(), cluster.openClient(), t.Context()
		linked, _, err := client.CreateUnnamed(ctx, superuser, fs.RootInode, syscall.O_RDWR, 0o644)
		require.NoError(t, err)
		exclusive, _, err := client.CreateUnnamed(ctx, superuser, fs.RootInode, syscall.O_RDWR|syscall.O_EXCL, 0o644)
		require.NoError(t, err)
		time.Sleep(observationTime)
		require.NoError(t, writeAt(t, linked, []byte("data"), 0))
		assert.Empty(t, client.listNames(fs.RootInode))

		assertErrno(t, syscall.ENOENT, getError(client.Link(ctx, superuser, exclusive.GetInode(), fs.RootInode, "name")))
		require.NoError(t, getError(client.Link(ctx, superuser, linked.GetInode(), fs.RootInode, "name")))
		// The orphan record was passed while the file had no name. The unlink must make it wait again.
		file := reader.openFile("name")
		cluster.Network.Isolate(reader.process.Name)
		client.unlinkPath("name")
		require.NoError(t, linked.Close(ctx))
		require.NoError(t, exclusive.Close(ctx))
		assert.Less(t, cluster.waitUntilReclaimed(exclusive.GetInode()), reclamationBound)
		time.Sleep(2 * time.Second)
		cluster.Heal()
		time.Sleep(observationTime)
		assert.Equal(t, "data", string(readAll(t, file)))
	})
}

func TestFragmentedFileWithXattrsIsReclaimedCompletely(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.openClient()
		file := client.openFile("file")
		transaction, err := file.Begin(t.Context(), superuser)
		require.NoError(t, err)
		for index := range int64(1200) {
			require.NoError(t, transaction.WriteAt(t.Context(), []byte("x"), 2*index))
		}
		require.NoError(t, transaction.Commit(t.Context()))
		require.NoError(t, client.SetXattr(t.Context(), superuser, file.GetInode(), "user.name", []byte("value"), 0))
		require.NoError(t, file.Close(t.Context()))
		client.unlinkPath("file")
		cluster.WaitUntil("every key of the inode is deleted", func() bool { return len(cluster.listKeys(file.GetInode())) == 0 })
	})
}

func TestManyUnlinkedFilesAreReclaimedTogether(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		const workerCount, fileCount = 30, 100
		client := cluster.openClient()
		inodes := make([]uint64, workerCount*fileCount)
		runConcurrently(workerCount, func(workerIndex int) {
			parent := client.makeDirectory(fmt.Sprint(workerIndex))
			for index := range fileCount {
				attributes, err := client.MakeNode(t.Context(), superuser, parent, "file", 0o644, 0)
				require.NoError(t, err)
				require.NoError(t, client.Unlink(t.Context(), superuser, parent, "file"))
				inodes[workerIndex*fileCount+index] = attributes.Inode
			}
		})
		time.Sleep(reclamationBound)
		attributes, err := client.ListAttributes(t.Context(), inodes)
		require.NoError(t, err)
		assert.Equal(t, make([]*fs.Attributes, len(inodes)), attributes)
	})
}

func TestWaitForAnEarlierUnlinkDoesNotCoverALaterOne(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.openClient()
		inode := client.writeFile("first", []byte("data"))
		require.NoError(t, getError(client.Link(t.Context(), superuser, inode, fs.RootInode, "second")))
		client.unlinkPath("first")
		earlierOrphan := cluster.getValue(inode, schema.OrphanKey())
		file := client.openFile("second")
		client.unlinkPath("second")
		require.NoError(t, kvclient.IgnoreConditionError(maintenance.NewReclaimer(cluster.kv).ReclaimOrphan(t.Context(), inode, earlierOrphan)))
		assert.Equal(t, "data", string(readAll(t, file)))
	})
}

func TestNewFileOfATransactionOutlastsTheSessionOfAnIsolatedClient(t *testing.T) {
	// The session pins the file after up to 2.5 s.
	for _, age := range []time.Duration{100 * time.Millisecond, 2 * time.Second, time.Minute} {
		t.Run(age.String(), func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testCluster) {
				client, expected := cluster.openClient(), makeRandomBytes(1, 4<<20)
				transaction, err := client.BeginWrite(t.Context(), superuser, "/file", 0o644, false)
				require.NoError(t, err)
				require.NoError(t, transaction.WriteAt(t.Context(), expected, 0))
				time.Sleep(age)
				cluster.Network.Isolate(client.process.Name)
				time.Sleep(kvclient.DefaultTimeout)
				cluster.Heal()
				time.Sleep(2 * observationTime)
				require.NoError(t, transaction.Commit(t.Context()))
				require.Equal(t, expected, client.readFile("/file"))

				inode := client.statPath("/file").Inode
				require.Zero(t, cluster.getValue(inode, schema.OrphanKey()).GetField(schema.OrphanFieldRetentionSeconds))
				client.unlinkPath("/file")
				assert.Less(t, cluster.waitUntilReclaimed(inode), reclamationBound)
			})
		})
	}
}
