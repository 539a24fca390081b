package fs_test

import (
	"fmt"
	"math"
	"strings"
	"sync/atomic"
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
)

func TestHandoffIsVisibleOnAnotherClient(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		writer, reader := cluster.openClient(), cluster.openClient()
		writer.makeDirectory("/scratch")
		writer.makeDirectory("/results")
		writer.writeFile("/results/output", []byte("old"))
		require.Equal(t, "old", string(reader.readFile("/results/output")))

		expected := makeRandomBytes(1, 5<<20)
		file := writer.openFile("/scratch/partial")
		require.NoError(t, writeAt(t, file, expected, 0))
		patch := makeRandomBytes(2, 300_000)
		copy(expected[1<<20:], patch)
		require.NoError(t, writeAt(t, file, patch, 1<<20))
		expected = expected[:3<<20+7]
		require.NoError(t, getError(writer.SetAttributes(t.Context(), superuser, file.GetInode(), fs.AttributeChanges{Size: new(int64(len(expected))), File: file})))
		require.NoError(t, file.Sync(t.Context()))
		writer.renamePath("/scratch/partial", "/results/output")

		assert.Equal(t, expected, reader.readFile("/results/output"))
		assertErrno(t, syscall.ENOENT, getError(reader.ResolvePath(t.Context(), superuser, "/scratch/partial", true)))
	})
}

func TestFormatKeepsAnExistingFilesystem(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.openClient()
		client.makeDirectory("/directory")
		expected, err := client.SetAttributes(t.Context(), superuser, fs.RootInode, fs.AttributeChanges{Mode: new(uint32(0o755))})
		require.NoError(t, err)
		require.NoError(t, fs.Format(t.Context(), cluster.kv))
		assert.Equal(t, expected, client.statPath("/"))
		assert.EqualValues(t, 3, expected.LinkCount)
	})
}

func TestNewInodeReportsItsStoredAttributes(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client, ctx, user := cluster.openClient(), t.Context(), makeUser(7, 8)
		for index := range 8 {
			directory, err := client.MakeDirectory(ctx, user, fs.RootInode, fmt.Sprint(index), 0o750)
			require.NoError(t, err)
			assert.Equal(t, client.statPath(fmt.Sprint(index)), directory)

			_, file, err := client.Create(ctx, user, directory.Inode, "\xff\x01 name", syscall.O_WRONLY, 0o640)
			require.NoError(t, err)
			assert.Equal(t, client.statPath(fmt.Sprint(index, "/\xff\x01 name")), file)
			assert.Equal(t, schema.GetLocalityPrefix(directory.Inode), schema.GetLocalityPrefix(file.Inode))
			assert.Equal(t, file.BirthTime, client.statPath(fmt.Sprint(index)).ModifyTime)
		}
		device, err := client.MakeNode(ctx, superuser, fs.RootInode, "device", syscall.S_IFCHR|0o600, 0x103)
		require.NoError(t, err)
		assert.Equal(t, client.statPath("device"), device)
		assert.EqualValues(t, 0x103, device.Device)
		assertErrno(t, syscall.EPERM, getError(client.MakeNode(ctx, user, fs.RootInode, "other", syscall.S_IFBLK, 1)))
	})
}

func TestTimesFollowCausalOrderDespiteClockOffsets(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.GetClock(0).StepWall(200 * time.Millisecond)
		cluster.GetClock(1).StepWall(-200 * time.Millisecond)
		clients := cluster.openClients(2)
		for index := range 16 {
			clients[0].makeDirectory(fmt.Sprint(index))
		}
		clients[1].writeFile("0/file", []byte("x"))
		for index := 1; index < 16; index++ {
			client := clients[index%2]
			input := client.statPath(fmt.Sprint(index-1, "/file"))
			client.writeFile(fmt.Sprint(index, "/file"), []byte("x"))
			assert.True(t, client.statPath(fmt.Sprint(index, "/file")).ModifyTime.After(input.ModifyTime))
		}
	})
}

func TestExplicitTimesAreKept(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.openClient()
		inode := client.writeFile("file", []byte("data"))
		before := client.statPath("file")
		accessTime, modifyTime := time.Unix(-86400, 1), time.Unix(1<<32, 999_999_999)
		require.NoError(t, getError(client.SetAttributes(t.Context(), superuser, inode, fs.AttributeChanges{AccessTime: &accessTime, ModifyTime: &modifyTime})))
		client.renamePath("file", "renamed")
		client.readFile("renamed")

		after := client.statPath("renamed")
		assert.Equal(t, []time.Time{accessTime, modifyTime, before.BirthTime}, []time.Time{after.AccessTime, after.ModifyTime, after.BirthTime})
		assert.True(t, after.ChangeTime.After(before.ChangeTime))

		clamped, err := client.SetAttributes(t.Context(), superuser, inode, fs.AttributeChanges{AccessTime: &time.Time{}, ModifyTime: new(time.Unix(1<<40, 0))})
		require.NoError(t, err)
		assert.Equal(t, []int{1677, 2262}, []int{clamped.AccessTime.UTC().Year(), clamped.ModifyTime.UTC().Year()})
		extremes := fs.AttributeChanges{AccessTime: new(time.Unix(math.MinInt64, 0)), ModifyTime: new(time.Unix(math.MaxInt64, 0))}
		clamped, err = client.SetAttributes(t.Context(), superuser, inode, extremes)
		require.NoError(t, err)
		assert.Equal(t, []int{1677, 2262}, []int{clamped.AccessTime.UTC().Year(), clamped.ModifyTime.UTC().Year()})
	})
}

func TestPathResolution(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client, ctx := cluster.openClient(), t.Context()
		outer, inner := client.makeDirectory("/outer"), client.makeDirectory("/outer/inner")
		file := client.writeFile("/outer/inner/file", nil)
		client.makeSymlink("/outer/absolute", "/outer/inner")
		client.makeSymlink("/outer/inner/relative", "../absolute/file")
		client.makeSymlink("/loop", "loop")
		client.makeSymlink("/dangling", "outer/created")

		for path, expected := range map[string]uint64{
			"/": fs.RootInode, "/../..": fs.RootInode, "outer//inner/./": inner, "outer/absolute/..": outer, "outer/absolute/relative": file,
		} {
			attributes, err := client.ResolvePath(ctx, superuser, path, true)
			require.NoError(t, err, path)
			assert.Equal(t, expected, attributes.Inode, path)
		}
		for path, expected := range map[string]syscall.Errno{
			"": syscall.ENOENT, "dangling": syscall.ENOENT, "loop": syscall.ELOOP, "a\x00b": syscall.EINVAL,
			"outer/inner/file/": syscall.ENOTDIR, "outer/inner/file/..": syscall.ENOTDIR,
			strings.Repeat("n", fs.MaxNameLength): syscall.ENOENT, strings.Repeat("n", fs.MaxNameLength+1): syscall.ENAMETOOLONG,
			strings.Repeat("./", 2048): syscall.ENAMETOOLONG,
		} {
			assertErrno(t, expected, getError(client.ResolvePath(ctx, superuser, path, true)))
		}

		assertErrno(t, syscall.ELOOP, getOpenError(client.OpenPath(ctx, superuser, "dangling", syscall.O_CREAT|syscall.O_NOFOLLOW, 0)))
		assertErrno(t, syscall.EEXIST, getOpenError(client.OpenPath(ctx, superuser, "dangling", syscall.O_CREAT|syscall.O_EXCL, 0)))
		assert.ErrorIs(t, getOpenError(client.Create(ctx, superuser, fs.RootInode, "dangling", syscall.O_RDWR, 0)), fs.ErrLookupRequired)
		assert.Equal(t, client.writeFile("dangling", nil), client.statPath("/outer/created").Inode)

		target, err := client.ReadSymlink(ctx, client.statPath("dangling").Inode)
		require.NoError(t, err)
		assert.Equal(t, "outer/created", target)
		assertErrno(t, syscall.EINVAL, getError(client.ReadSymlink(ctx, file)))
	})
}

func TestInvalidArgumentsGiveTheUsualErrno(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client, ctx := cluster.openClient(), t.Context()
		inode := client.writeFile("file", nil)
		for name, expected := range map[string]syscall.Errno{
			"": syscall.EINVAL, "a/b": syscall.EINVAL, "..": syscall.EEXIST, strings.Repeat("n", 256): syscall.ENAMETOOLONG,
		} {
			assertErrno(t, expected, getError(client.MakeDirectory(ctx, superuser, fs.RootInode, name, 0)))
		}
		assertErrno(t, syscall.ENOTDIR, getError(client.MakeDirectory(ctx, superuser, inode, "name", 0)))
		assertErrno(t, syscall.EINVAL, getError(client.MakeNode(ctx, superuser, fs.RootInode, "name", syscall.S_IFLNK, 0)))
		assertErrno(t, syscall.ENOENT, getError(client.MakeSymlink(ctx, superuser, fs.RootInode, "name", "")))
		assertErrno(t, syscall.EINVAL, getError(client.Rename(ctx, superuser, fs.RootInode, "file", fs.RootInode, "name", 3)))
		assertErrno(t, syscall.EINVAL, getError(client.SetAttributes(ctx, superuser, inode, fs.AttributeChanges{Size: new(int64(-1))})))
		assertErrno(t, syscall.EFBIG, getError(client.SetAttributes(ctx, superuser, inode, fs.AttributeChanges{Size: new(int64(fs.MaxFileSize + 1))})))
		assertErrno(t, syscall.ESTALE, getError(client.GetAttributes(ctx, inode+1)))

		_, err := cluster.kv.CommitIdempotent(ctx, kvclient.Update(inode, schema.StatKey(), kvclient.SetField(schema.StatFieldLinkCount, fs.MaxLinkCount-1)))
		require.NoError(t, err)
		assert.NoError(t, getError(client.Link(ctx, superuser, inode, fs.RootInode, "last")))
		assertErrno(t, syscall.EMLINK, getError(client.Link(ctx, superuser, inode, fs.RootInode, "excess")))
	})
}

func TestRemovedDirectoryAcceptsNoEntry(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client, other, ctx := cluster.openClient(), cluster.openClient(), t.Context()
		inode := client.makeDirectory("directory")
		client.writeFile("file", nil)
		assertErrno(t, syscall.ENOENT, getError(client.Lookup(ctx, superuser, inode, "name")))
		require.NoError(t, other.RemoveDirectory(ctx, superuser, fs.RootInode, "directory"))

		assertErrno(t, syscall.ENOENT, getOpenError(client.Create(ctx, superuser, inode, "name", syscall.O_RDWR, 0)))
		assertErrno(t, syscall.ENOENT, getError(client.Rename(ctx, superuser, fs.RootInode, "file", inode, "name", 0)))
		attributes, err := client.GetAttributes(ctx, inode)
		require.NoError(t, err)
		assert.Zero(t, attributes.LinkCount)

		cluster.waitUntilReclaimed(inode)
		assertErrno(t, syscall.ENOENT, getError(client.MakeDirectory(ctx, superuser, inode, "name", 0)))
		assert.Empty(t, cluster.listKeys(inode))
	})
}

func TestCallsInOneDirectoryTakeOneRequest(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client, ctx := cluster.openClient(), t.Context()
		parent := client.makeDirectory("directory")
		client.writeFile("directory/first", []byte("x"))
		// The kernel looks each name up before it sends the call.
		for _, name := range []string{"old", "new"} {
			assertErrno(t, syscall.ENOENT, getError(client.Lookup(ctx, superuser, parent, name)))
		}
		requestCount := cluster.countRequests(client)
		assertRequestCount := func(expected int64, call string, err error) {
			require.NoError(t, err)
			assert.Equal(t, expected, requestCount.Swap(0), call)
		}

		file, _, err := client.Create(ctx, superuser, parent, "old", syscall.O_RDWR, 0o644)
		assertRequestCount(1, "create", err)
		assertRequestCount(1, "write", writeAt(t, file, []byte("data"), 0))
		assertRequestCount(0, "flush", file.ReleaseLocks(ctx, 1))
		assertRequestCount(0, "close", file.Close(ctx))
		assertRequestCount(1, "chmod", getError(client.SetAttributes(ctx, superuser, file.GetInode(), fs.AttributeChanges{Mode: new(uint32(0o600))})))
		assertRequestCount(1, "rename", getError(client.Rename(ctx, superuser, parent, "old", parent, "new", 0)))
		assertRequestCount(0, "lookup under the leases of the commits", getError(client.Lookup(ctx, superuser, parent, "new")))
		assertRequestCount(0, "open", getOpenError(client.OpenFile(ctx, superuser, file.GetInode(), syscall.O_RDONLY)))
		assertRequestCount(1, "unlink", client.Unlink(ctx, superuser, parent, "new"))
	})
}

func TestGetSpaceReportsCapacity(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		space, err := cluster.openClient().GetSpace(t.Context())
		require.NoError(t, err)
		assert.Positive(t, space.AvailableBytes)
		assert.GreaterOrEqual(t, space.CapacityBytes, space.AvailableBytes)
	})
}

// The kernel holds the lock of the parent during an rmdir, so its latency delays every other call there.
func TestRefusedRemovalOfDirectoryCommitsNothing(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		client := c.openClient()
		client.makeDirectory("/directory")
		client.makeDirectory("/directory/child")
		time.Sleep(5 * time.Second)
		client.StopHeartbeats()
		var appendCount atomic.Int64
		c.Network.SetMessageFaults(memnet.MessageFaults{Matches: func(_, _ string, method rpc.Method) bool {
			if method.Name == "replication.LogMessage" {
				appendCount.Add(1)
			}
			return false
		}})
		assertErrno(t, syscall.ENOTEMPTY, client.RemoveDirectory(t.Context(), fs.Credentials{}, fs.RootInode, "directory"))
		assert.Zero(t, appendCount.Load(), "without a lease on the directory")
		client.statPath("/directory")
		assertErrno(t, syscall.ENOTEMPTY, client.RemoveDirectory(t.Context(), fs.Credentials{}, fs.RootInode, "directory"))
		assert.Zero(t, appendCount.Load(), "with a lease on the directory")
	})
}
