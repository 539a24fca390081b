package fs_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
)

// assertOneWinner runs call on every client at once. The others must fail with loserErrno.
func assertOneWinner(t *testing.T, clients []*testClient, loserErrno syscall.Errno, call func(index int) error) {
	var winnerCount atomic.Int64
	runConcurrently(len(clients), func(index int) {
		if err := call(index); err == nil {
			winnerCount.Add(1)
		} else {
			assertErrno(t, loserErrno, err)
		}
	})
	assert.EqualValues(t, 1, winnerCount.Load())
}

func TestExclusiveCallsHaveOneWinner(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		clients, ctx := cluster.openClients(6), t.Context()
		for round := range 10 {
			name := fmt.Sprint(round)
			queue, claimed := clients[0].makeDirectory("queue"+name), clients[0].makeDirectory("claimed"+name)
			assertOneWinner(t, clients, syscall.EEXIST, func(index int) error {
				return getOpenError(clients[index].Create(ctx, superuser, queue, "job", syscall.O_RDWR|syscall.O_EXCL, 0o644))
			})
			assertOneWinner(t, clients, syscall.ENOENT, func(index int) error {
				return getError(clients[index].Rename(ctx, superuser, queue, "job", claimed, fmt.Sprint(index), 0))
			})
			assertOneWinner(t, clients, syscall.EEXIST, func(index int) error {
				return getError(clients[index].MakeDirectory(ctx, superuser, queue, "lock", 0o755))
			})
			assertOneWinner(t, clients, syscall.ENOENT, func(index int) error {
				return clients[index].RemoveDirectory(ctx, superuser, queue, "lock")
			})
			assert.Len(t, clients[0].listNames(claimed), 1)
			assert.Empty(t, clients[0].listNames(queue))
		}
	})
}

func TestCreateWithoutExclusiveFlagOpensOneFile(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		clients := cluster.openClients(6)
		inodes := make([]uint64, len(clients))
		runConcurrently(len(clients), func(index int) { inodes[index] = clients[index].openFile("file").GetInode() })
		for _, inode := range inodes {
			assert.Equal(t, inodes[0], inode)
		}
	})
}

func TestRemoveDirectoryAndCreateExcludeEachOther(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		clients, ctx := cluster.openClients(2), t.Context()
		successCounts := map[syscall.Errno]int{}
		for round := range 60 {
			name := fmt.Sprint(round)
			inode := clients[0].makeDirectory(name)
			var errs [2]error
			runConcurrently(2, func(index int) {
				time.Sleep(rand.N(2 * time.Millisecond))
				if index == 0 {
					errs[0] = clients[0].RemoveDirectory(ctx, superuser, fs.RootInode, name)
				} else {
					errs[1] = getError(clients[1].MakeNode(ctx, superuser, inode, "file", 0o644, 0))
				}
			})
			outcome := [2]syscall.Errno{fs.GetErrno(errs[0]), fs.GetErrno(errs[1])}
			assert.Contains(t, [][2]syscall.Errno{{0, syscall.ENOENT}, {syscall.ENOTEMPTY, 0}}, outcome)
			successCounts[outcome[0]]++
		}
		assert.Len(t, successCounts, 2, "each call must win at least once")
	})
}

func TestErrorIsTrueAtOneInstant(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		remover, exchanger, ctx := cluster.openClient(), cluster.openClient(), t.Context()
		cluster.Network.SetMessageFaults(memnet.MessageFaults{
			DelayProbability: 1, MaxDelay: 10 * time.Millisecond,
			Matches: func(source, _ string, _ rpc.Method) bool { return source == remover.process.Name },
		})
		for round := range 20 {
			target, spare := fmt.Sprint("target", round), fmt.Sprint("spare", round)
			exchanger.makeDirectory(target)
			exchanger.makeDirectory(spare)
			result := startCall(func() error { return remover.RemoveDirectory(ctx, superuser, fs.RootInode, target) })
			// The name target always belongs to an empty directory, but each of its former inodes is filled for a while.
			for range 10 {
				if getError(exchanger.Rename(ctx, superuser, fs.RootInode, target, fs.RootInode, spare, fs.RenameExchange)) != nil {
					break
				}
				exchanger.writeFile(spare+"/file", nil)
				exchanger.unlinkPath(spare + "/file")
			}
			assert.NoError(t, <-result)
		}
	})
}

func TestCrossingDirectoryMovesMakeNoCycle(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		clients, ctx := cluster.openClients(2), t.Context()
		clients[0].makeDirectory("common")
		for round := range 50 {
			// Each move changes an ancestor of the other's destination, but no key that the other writes.
			var parents, destinations [2]uint64
			for index := range 2 {
				path := fmt.Sprint([]string{"", "common/"}[round%2], round, "-", index)
				parents[index] = clients[0].makeDirectory(path)
				clients[0].makeDirectory(path + "/moved")
				clients[0].makeDirectory(path + "/moved/middle")
				destinations[index] = clients[0].makeDirectory(path + "/moved/middle/destination")
			}
			assertOneWinner(t, clients, syscall.EINVAL, func(index int) error {
				return getError(clients[index].Rename(ctx, superuser, parents[index], "moved", destinations[1-index], "moved", 0))
			})
		}
	})
}

func TestConstantlyReplacedFileOpensAsOneWholeVersion(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		const writerCount, versionCount, length = 3, 40, 5000
		clients := cluster.openClients(writerCount + 2)
		clients[0].makeDirectory("scratch")
		clients[0].writeFile("current", make([]byte, length))
		var finishedCount atomic.Int64
		runConcurrently(len(clients), func(index int) {
			client := clients[index]
			if index >= writerCount {
				for finishedCount.Load() < writerCount {
					data := client.readFile("current")
					assert.Equal(t, bytes.Repeat(data[:1], length), data)
					// A read from the cache does not block, so only this lets virtual time advance.
					time.Sleep(10 * time.Microsecond)
				}
				return
			}
			defer finishedCount.Add(1)
			for version := range versionCount {
				path := fmt.Sprint("scratch/", index)
				client.writeFile(path, bytes.Repeat([]byte{byte(index*versionCount + version)}, length))
				client.renamePath(path, "current")
			}
		})
		assert.EqualValues(t, 1, clients[0].statPath("current").LinkCount)
	})
}

func TestCreatesAndAppendsNeverRetry(t *testing.T) {
	const callCount = 100
	// A create of a name that was never looked up is one read and one commit.
	t.Run("each long append is one commit", func(t *testing.T) { checkCreatesAndAppends(t, callCount, 5000, 3*callCount, 3*callCount) })
	t.Run("short appends share commits", func(t *testing.T) { checkCreatesAndAppends(t, callCount, 8, 2*callCount+1, 3*callCount-1) })
}

func checkCreatesAndAppends(t *testing.T, callCount, recordLength int, minRequestCount, maxRequestCount int64) {
	formatRecord := func(index int) []byte { return fmt.Appendf(nil, "%0*d\n", recordLength-1, index) }
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		clients, ctx := cluster.openClients(4), t.Context()
		parent := clients[0].makeDirectory("directory")
		logs := make([]*fs.File, len(clients))
		for index, client := range clients {
			logs[index] = client.openFile("directory/log")
			client.writeFile(fmt.Sprint("directory/first", index), nil)
		}
		requestCount := cluster.countRequests(clients[0])
		offsets := make([]int64, len(clients)*callCount)
		runConcurrently(len(offsets), func(index int) {
			var err error
			record := formatRecord(index)
			offsets[index], err = logs[index%len(clients)].Append(ctx, superuser, bytes.NewReader(record), int64(len(record)))
			assert.NoError(t, err)
			assert.NoError(t, getError(clients[index%len(clients)].MakeNode(ctx, superuser, parent, fmt.Sprint(index), 0o644, 0)))
		})
		assert.GreaterOrEqual(t, requestCount.Load(), minRequestCount)
		assert.LessOrEqual(t, requestCount.Load(), maxRequestCount)

		log := readAll(t, logs[0])
		require.Len(t, log, recordLength*len(offsets))
		for index, offset := range offsets {
			assert.Equal(t, formatRecord(index), log[offset:][:recordLength])
		}
		assert.Len(t, clients[0].listNames(parent), len(offsets)+len(clients)+1)
	})
}

// linkCounter counts the names under which each inode is reachable.
type linkCounter map[uint64]uint32

// visitDirectory checks the link counts and the ".." entries below inode.
func (census linkCounter) visitDirectory(t *testing.T, client *testClient, inode, parent uint64) {
	dotDot, err := client.Lookup(t.Context(), superuser, inode, "..")
	require.NoError(t, err)
	assert.Equal(t, parent, dotDot.Inode)
	expectedLinkCount := uint32(2)
	for _, name := range client.listNames(inode) {
		child, err := client.Lookup(t.Context(), superuser, inode, name)
		require.NoError(t, err)
		census[child.Inode]++
		if child.IsDirectory() {
			require.EqualValues(t, 1, census[child.Inode], "a directory has one name")
			expectedLinkCount++
			census.visitDirectory(t, client, child.Inode, inode)
		}
	}
	attributes, err := client.GetAttributes(t.Context(), inode)
	require.NoError(t, err)
	assert.Equal(t, expectedLinkCount, attributes.LinkCount)
}

func TestTreeStaysSoundUnderRacesAndFaults(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testCluster) { runRacesWithFaults(t, cluster, seed) })
		})
	}
}

func runRacesWithFaults(t *testing.T, cluster *testCluster, seed uint64) {
	clients, ctx := cluster.openClients(4), t.Context()
	directories := []uint64{fs.RootInode}
	for index := range 6 {
		directories = append(directories, clients[0].makeDirectory(fmt.Sprint(index)))
	}
	cluster.Network.SetMessageFaults(memnet.MessageFaults{
		DropResponseProbability: 0.005, DelayProbability: 0.02, DuplicateProbability: 0.02, MaxDelay: 50 * time.Millisecond,
	})
	created := make([][]uint64, len(clients))
	runConcurrently(len(clients)+1, func(index int) {
		random := rand.New(rand.NewPCG(seed, uint64(index)))
		if index == len(clients) {
			for range 3 {
				time.Sleep(200 * time.Millisecond)
				nodeIndex := random.IntN(cluster.CountNodes())
				cluster.CrashNode(nodeIndex)
				time.Sleep(time.Second)
				cluster.RestartNode(nodeIndex)
			}
			return
		}
		for range 300 {
			inode, err := runRandomNamespaceCall(t, clients[index], random, directories)
			assert.NotEqual(t, syscall.EIO, fs.GetErrno(err), "%v", err)
			assert.NotEqual(t, syscall.ELOOP, fs.GetErrno(err), "%v", err)
			if inode != 0 {
				created[index] = append(created[index], inode)
			}
		}
	})
	cluster.Network.SetMessageFaults(memnet.MessageFaults{})

	census := linkCounter{}
	census.visitDirectory(t, clients[0], fs.RootInode, fs.RootInode)
	for _, inodes := range slices.Concat(created, [][]uint64{directories[1:]}) {
		for _, inode := range inodes {
			if census[inode] == 0 {
				cluster.waitUntilReclaimed(inode)
			} else if attributes, err := clients[0].GetAttributes(ctx, inode); assert.NoError(t, err) && !attributes.IsDirectory() {
				assert.Equal(t, census[inode], attributes.LinkCount)
			}
		}
	}
}

// runRandomNamespaceCall returns the inode that the call created, or 0.
func runRandomNamespaceCall(t *testing.T, client *testClient, random *rand.Rand, directories []uint64) (uint64, error) {
	ctx := t.Context()
	chooseEntry := func() (uint64, string) {
		return directories[random.IntN(len(directories))], fmt.Sprint(random.IntN(6))
	}
	parent, name := chooseEntry()
	otherParent, otherName := chooseEntry()
	var attributes *fs.Attributes
	var err error
	switch random.IntN(10) {
	case 0, 1:
		attributes, err = client.MakeNode(ctx, superuser, parent, name, 0o644, 0)
	case 2:
		attributes, err = client.MakeDirectory(ctx, superuser, parent, name, 0o755)
	case 3:
		err = client.Unlink(ctx, superuser, parent, name)
	case 4:
		err = client.RemoveDirectory(ctx, superuser, parent, name)
	case 5:
		if attributes, err = client.Lookup(ctx, superuser, parent, name); err == nil {
			attributes, err = client.Link(ctx, superuser, attributes.Inode, otherParent, otherName)
		}
	default:
		_, err = client.Rename(ctx, superuser, parent, name, otherParent, otherName, random.Uint32N(3))
	}
	if attributes == nil {
		return 0, err
	}
	return attributes.Inode, err
}
