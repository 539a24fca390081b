package fs_test

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/quota"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// enforcementTimeout is the promised time from the change of a usage or a limit to its effect on every client.
const enforcementTimeout = 5 * time.Second

func TestWriterStopsSoonAfterItsQuotaAndLosesNoWrite(t *testing.T) {
	// The lengths select a delegation with few and with many records for each checkpoint, and staged writes.
	for _, writeLength := range []int{32 << 10, 256 << 10, 2 << 20} {
		for _, crashesCoordinator := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d bytes, crash %v", writeLength, crashesCoordinator), func(t *testing.T) {
				runWithCluster(t, func(t *testing.T, cluster *testCluster) {
					const maxByteCount, bytesPerSecond = 5 << 20, 8 << 20
					client := cluster.openClient()
					project := client.makeDirectory("/project")
					cluster.setQuota("/project", maxByteCount, 0)
					file := client.openFile("/project/file")
					var expected []byte
					var limitTime time.Time
					for {
						data := makeRandomBytes(byte(len(expected)/writeLength), writeLength)
						if err := writeAt(t, file, data, int64(len(expected))); err != nil {
							assertErrno(t, syscall.EDQUOT, err)
							break
						}
						if expected = append(expected, data...); limitTime.IsZero() && len(expected) >= maxByteCount {
							if crashesCoordinator {
								cluster.CrashNode(cluster.WaitForLeader(wire.QuotaGroup))
								cluster.WaitUntilUsable()
							}
							limitTime = time.Now()
						}
						require.True(t, limitTime.IsZero() || time.Since(limitTime) < enforcementTimeout)
						time.Sleep(time.Second * time.Duration(writeLength) / bytesPerSecond) // The simulated network has no limit of bandwidth.
					}
					t.Log("stopped after", time.Since(limitTime))
					require.NoError(t, file.Close(t.Context()))
					require.True(t, bytes.Equal(expected, cluster.openClient().readFile("/project/file")))
					require.Equal(t, makeUsage(int64(len(expected)), 2), cluster.readProjectUsage(project))
				})
			})
		}
	}
}

func TestProjectAtItsLimitsRefusesOnlyGrowth(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		ctx, client := t.Context(), cluster.openClient()
		project := client.makeDirectory("/project")
		client.makeDirectory("/project/directory")
		for _, path := range []string{"/project/file", "/project/removed", "/project/moved", "/outside"} {
			client.writeFile(path, make([]byte, 1000))
		}
		file, moved, sparse := client.openFile("/project/file"), client.openFile("/project/moved"), client.openFile("/project/sparse")
		truncateFile := func(file *fs.File, size int64) error {
			return getError(client.SetAttributes(ctx, superuser, file.GetInode(), fs.AttributeChanges{Size: &size}))
		}
		require.NoError(t, truncateFile(sparse, 4))
		cluster.setQuota("/project", 100, 0)
		time.Sleep(enforcementTimeout)

		usage, attributes := cluster.readUsage(), client.statPath("/project/file")
		assertErrno(t, syscall.EDQUOT, writeAt(t, file, []byte("ab"), 999))
		assertErrno(t, syscall.EDQUOT, writeAt(t, sparse, []byte("a"), 0))
		assertErrno(t, syscall.EDQUOT, getError(file.Append(ctx, superuser, bytes.NewReader([]byte("a")), 1)))
		assertErrno(t, syscall.EDQUOT, file.WriteIfSize(ctx, superuser, []byte("a"), 1000, 1000))
		assertErrno(t, syscall.EDQUOT, file.Allocate(ctx, superuser, 0, 0, 2000))
		assertErrno(t, syscall.EDQUOT, truncateFile(file, 1001))
		assertErrno(t, syscall.EDQUOT, client.tryRename("/outside", "/project/new", 0))
		imported := fs.Import{Attributes: &fs.Attributes{Mode: syscall.S_IFREG, Size: 1, ModifyTime: time.Now()}, DataByOffset: map[int64][]byte{0: []byte("a")}}
		assertErrno(t, syscall.EDQUOT, getError(cluster.openClient().ImportEntry(ctx, superuser, project, "imported", imported, fs.Replacement{})))
		cluster.setQuota("/project", 100, 2)
		time.Sleep(enforcementTimeout)
		assertErrno(t, syscall.EDQUOT, getError(client.MakeDirectory(ctx, superuser, project, "new", 0o777)))
		assertErrno(t, syscall.EDQUOT, getOpenError(client.Create(ctx, superuser, project, "new", syscall.O_RDWR, 0o666)))
		assertErrno(t, syscall.EDQUOT, getOpenError(client.CreateUnnamed(ctx, superuser, project, syscall.O_RDWR, 0o666)))
		require.Equal(t, usage, cluster.readUsage())
		require.Equal(t, attributes, client.statPath("/project/file"))
		capacity, err := client.GetCapacity(ctx, file.GetInode())
		require.NoError(t, err)
		require.Equal(t, fs.Capacity{CapacityBytes: 100, UsedBytes: 3000, MaxInodeCount: 2}, capacity)

		client.writeFile("/other", make([]byte, 1000))
		client.writeFile("/project/file", []byte("overwritten"))
		require.NoError(t, sparse.WriteChanges(ctx, superuser, []byte("page"), make([]byte, 4), 0))
		require.Equal(t, []byte("page"), client.readFile("/project/sparse"))
		require.NoError(t, file.Allocate(ctx, superuser, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 500, 100))
		require.NoError(t, truncateFile(file, 50))
		require.NoError(t, client.RemoveDirectory(ctx, superuser, project, "directory"))
		client.renamePath("/project/removed", "/project/renamed")
		client.unlinkPath("/project/renamed")
		assertErrno(t, syscall.EDQUOT, writeAt(t, moved, []byte("a"), 1000))
		client.renamePath("/project/moved", "/moved")
		require.NoError(t, writeAt(t, moved, []byte("a"), 1000))
		cluster.WaitUntil("the deletions permit a write", func() bool { return writeAt(t, file, []byte("a"), 50) == nil })

		require.NoError(t, quota.NewCatalog(cluster.kv).DeleteQuota(ctx, "/project"))
		client.makeDirectory("/project/new")
	})
}

func TestRecordsOfACrashedWriterAreCommittedBeyondTheQuota(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.openClient()
		client.makeDirectory("/project")
		client.StopHeartbeats()
		file, expected := client.openFile("/project/file"), makeRandomBytes(1, 64<<10)
		require.NoError(t, writeAt(t, file, expected[:1<<10], 0))
		cluster.setQuota("/project", 1, 0)
		time.Sleep(enforcementTimeout)
		for offset := 0; offset < len(expected); offset += 1 << 10 {
			require.NoError(t, writeAt(t, file, expected[offset:][:1<<10], int64(offset)))
		}
		usages, _ := cluster.readUsage().SumProjects()
		require.Less(t, usages[client.statPath("/project").Inode].ByteCount, int64(len(expected)), "the last writes must be only in the log")
		client.process.Crash()
		require.Equal(t, expected, cluster.openClient().readFile("/project/file"))
	})
}

func TestUncommittedBytesOfATransactionCountTowardItsQuota(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client, data := cluster.openClient(), makeRandomBytes(1, 1<<20)
		project := client.makeDirectory("/project")
		cluster.setQuota("/project", 4<<20, 0)
		client.writeFile("/project/existing", data)
		time.Sleep(enforcementTimeout)
		for _, writeCount := range []int64{4, 3} {
			transaction, err := client.BeginWrite(t.Context(), superuser, "/project/new", 0o666, true)
			require.NoError(t, err)
			for index := range int64(3) {
				require.NoError(t, transaction.WriteAt(t.Context(), data, index<<20))
				require.NoError(t, transaction.WriteAt(t.Context(), data, 0))
			}
			if writeCount == 3 {
				require.NoError(t, transaction.Commit(t.Context()))
				continue
			}
			assertErrno(t, syscall.EDQUOT, transaction.WriteAt(t.Context(), data, 3<<20))
			assertErrno(t, syscall.EDQUOT, transaction.Commit(t.Context()))
			require.Equal(t, []string{"existing"}, client.listNames(project))
		}
		require.Equal(t, bytes.Repeat(data, 3), client.readFile("/project/new"))
	})
}

// A request is one round trip, and a command of a metadata range is one sync at each replica.
func TestAccountingAddsNoRequestAndNoLogEntryToACall(t *testing.T) {
	for _, hasQuota := range []bool{false, true} {
		t.Run(fmt.Sprint("quota ", hasQuota), func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testCluster) {
				ctx, client := t.Context(), cluster.openClient()
				directory := client.makeDirectory("/directory")
				if hasQuota {
					cluster.setQuota("/directory", 1<<30, 1000)
				}
				time.Sleep(enforcementTimeout)
				countCommands := func() uint64 {
					response, err := kvclient.NewRouter(cluster.kv).ExecuteRequest(ctx, &wire.RangeRequest{Group: directory, Body: &wire.RangeRequest_Usage{Usage: &wire.UsageRequest{}}})
					require.NoError(t, err)
					return response.LastCommand.Proposer.Sequence
				}
				file := client.openFile("/directory/file")
				inode, requestCount := file.GetInode(), cluster.countRequests(client)
				assertCounts := func(name string, expectedRequestCount int64, expectedCommandCount uint64, call func() error) {
					requestCount.Store(0)
					startCount := countCommands()
					require.NoError(t, call())
					assert.Equal(t, expectedRequestCount, requestCount.Load(), "requests of %s", name)
					assert.Equal(t, expectedCommandCount, countCommands()-startCount, "commands of %s", name)
				}
				// Without leases, a call reads a name that it has not seen before it commits.
				assertCounts("mknod", 2, 1, func() error { return getError(client.MakeNode(ctx, superuser, directory, "node", 0o600, 0)) })
				assertCounts("write", 1, 1, func() error { return writeAt(t, file, []byte("a"), 0) })
				assertCounts("fallocate", 1, 1, func() error { return file.Allocate(ctx, superuser, 0, 0, 10) })
				assertCounts("truncate and chown", 1, 1, func() error {
					return getError(client.SetAttributes(ctx, superuser, inode, fs.AttributeChanges{Size: new(int64(100)), UserID: new(uint32(7))}))
				})
				assertCounts("link", 2, 1, func() error { return getError(client.Link(ctx, superuser, inode, directory, "link")) })
				assertCounts("rename", 1, 1, func() error { return getError(client.Rename(ctx, superuser, directory, "link", directory, "node", 0)) })
				assertCounts("unlink", 1, 1, func() error { return client.Unlink(ctx, superuser, directory, "node") })
				if !hasQuota {
					assertCounts("statfs", 1, 0, func() error { return getError(client.GetCapacity(ctx, inode)) })
				}
			})
		})
	}
}

func TestCapacityIsThatOfTheClusterWithoutAMajority(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.openClient()
		project := client.makeDirectory("/project")
		cluster.setQuota("/project", 1, 0)
		time.Sleep(enforcementTimeout)
		cluster.CrashNode(1, 2)
		time.Sleep(enforcementTimeout) // The leases of the remaining leaders end.
		startTime := time.Now()
		capacity, err := client.GetCapacity(t.Context(), project)
		require.NoError(t, err)
		require.Greater(t, capacity.CapacityBytes, uint64(1))
		require.Less(t, time.Since(startTime), kvclient.DefaultTimeout/2)
	})
}

func TestSlowStreamStopsSoonAfterItsQuota(t *testing.T) {
	const writeLength, writeInterval = 100, 20 * time.Millisecond
	// The limits fall at different phases of the checkpoints and the heartbeats.
	for maxWriteCount := int64(150); maxWriteCount < 650; maxWriteCount += 55 {
		t.Run(fmt.Sprint(maxWriteCount), func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testCluster) {
				client := cluster.openClient()
				client.makeDirectory("/project")
				cluster.setQuota("/project", maxWriteCount*writeLength, 0)
				file := client.openFile("/project/file")
				var limitTime time.Time
				for writeCount := int64(1); ; writeCount++ {
					if err := writeAt(t, file, make([]byte, writeLength), (writeCount-1)*writeLength); err != nil {
						assertErrno(t, syscall.EDQUOT, err)
						break
					}
					if writeCount == maxWriteCount {
						limitTime = time.Now()
					}
					require.True(t, limitTime.IsZero() || time.Since(limitTime) < enforcementTimeout)
					time.Sleep(writeInterval)
				}
				t.Log("stopped after", time.Since(limitTime))
				require.NotZero(t, limitTime)
				require.Positive(t, client.GetDelegationCounts().Records)
			})
		})
	}
}

func TestConversionIncludesOpenFilesWithoutAName(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		ctx, writer, remover := t.Context(), cluster.openClient(), cluster.openClient()
		project, job := writer.makeDirectory("/project"), writer.makeDirectory("/project/job")
		writer.makeDirectory("/project/job/step")
		unnamed, _, err := writer.CreateUnnamed(ctx, superuser, project, syscall.O_RDWR, 0o666)
		require.NoError(t, err)
		files, outside := []*fs.File{unnamed, writer.openFile("/project/file"), writer.openFile("/project/job/step/file")}, writer.openFile("/outside")
		for _, file := range append(files, outside) {
			require.NoError(t, writeAt(t, file, make([]byte, 1000), 0))
		}
		for _, path := range []string{"/project/file", "/project/job/step/file", "/outside"} {
			remover.unlinkPath(path)
		}
		require.NoError(t, remover.RemoveDirectory(ctx, superuser, job, "step"))
		require.NoError(t, remover.RemoveDirectory(ctx, superuser, project, "job"))
		cluster.waitUntilReclaimed(job)

		cluster.setQuota("/project", 3000, 0)
		time.Sleep(2 * enforcementTimeout) // One for the conversion of the files, and one for their usage.
		require.Equal(t, makeUsage(3000, 4), cluster.readProjectUsage(project))
		for _, file := range files {
			assertErrno(t, syscall.EDQUOT, writeAt(t, file, []byte("a"), 1000))
		}
		require.NoError(t, writeAt(t, outside, []byte("a"), 1000))
		require.Empty(t, cluster.listProblems())

		require.NoError(t, quota.NewCatalog(cluster.kv).DeleteQuota(ctx, "/project"))
		time.Sleep(enforcementTimeout)
		require.Zero(t, cluster.readProjectUsage(project))
	})
}

func TestNewCoordinatorEnforcesQuotasWhileARangeIsUnavailable(t *testing.T) {
	runWithNodes(t, 5, func(t *testing.T, cluster *testCluster) {
		client := cluster.openClient()
		client.makeDirectory("/project")
		cluster.setQuota("/project", 3000, 0)
		files := []*fs.File{client.openFile("/project/a"), client.openFile("/project/b")}
		slices.SortFunc(files, func(a, b *fs.File) int { return cmp.Compare(a.GetInode(), b.GetInode()) })
		available, unavailable := files[0], files[1]
		cluster.SplitRange(unavailable.GetInode())
		require.NoError(t, writeAt(t, unavailable, make([]byte, 2000), 0))
		time.Sleep(enforcementTimeout)
		crashedIndexes := cluster.CrashMajorityOf(unavailable.GetInode())
		time.Sleep(enforcementTimeout) // The last replica of that range stops reporting as its leader.
		cluster.TransferLeadership(wire.QuotaGroup, (cluster.WaitForLeader(wire.QuotaGroup)+1)%crashedIndexes[0])

		require.NoError(t, writeAt(t, available, make([]byte, 1000), 0))
		time.Sleep(enforcementTimeout)
		assertErrno(t, syscall.EDQUOT, writeAt(t, available, []byte("a"), 1000))
		require.NoError(t, getError(client.SetAttributes(t.Context(), superuser, available.GetInode(), fs.AttributeChanges{Size: new(int64(0))})))
		time.Sleep(enforcementTimeout)
		require.NoError(t, writeAt(t, available, make([]byte, 1000), 0))

		// An earlier release has stored only the usage of each project.
		time.Sleep(enforcementTimeout)
		var deletions []*wire.Operation
		for _, key := range cluster.listKeys(schema.UsageGroup) {
			deletions = append(deletions, kvclient.Delete(schema.UsageGroup, []byte(key)))
		}
		require.NoError(t, cluster.kv.CommitByGroup(t.Context(), deletions))
		time.Sleep(enforcementTimeout)
		assertErrno(t, syscall.EDQUOT, writeAt(t, available, []byte("a"), 1000))
	})
}
