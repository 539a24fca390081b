package fs_test

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
)

func TestLargeListingIsOneSnapshot(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		const workerCount, entryCount = 50, 5000
		client, other, ctx := cluster.openClient(), cluster.openClient(), t.Context()
		inode := client.makeDirectory("directory")
		expected := []string{".", ".."}
		for index := range entryCount {
			expected = append(expected, fmt.Sprintf("m%04d", index))
		}
		forEachName := func(call func(name string) error) {
			runConcurrently(workerCount, func(index int) {
				for ; index < entryCount; index += workerCount {
					assert.NoError(t, call(expected[2+index]))
				}
			})
		}
		forEachName(func(name string) error { return getError(other.MakeNode(ctx, superuser, inode, name, 0o644, 0)) })

		directory, err := client.OpenDirectory(ctx, superuser, inode)
		require.NoError(t, err)
		defer directory.Close()
		firstPage, err := directory.ReadEntries(ctx, 0)
		require.NoError(t, err)
		require.Less(t, len(firstPage), entryCount/2)
		assert.Equal(t, fs.Entry{Name: "..", Inode: fs.RootInode, Type: syscall.S_IFDIR}, firstPage[1])

		other.renamePath("directory/m4999", "directory/a")
		other.renamePath("directory/m0000", "directory/z")
		forEachName(func(name string) error {
			if name == "m0000" || name == "m4999" {
				return nil
			}
			return other.Unlink(ctx, superuser, inode, name)
		})
		cluster.CrashNode(cluster.WaitForLeader(inode))

		for _, offset := range []int64{4500, 1, 2049, 2050, entryCount + 1} {
			assert.Equal(t, expected[offset:], readNames(t, directory, offset))
		}
		assert.Empty(t, readNames(t, directory, 1<<40))
		assert.Equal(t, []string{".", "..", "a", "z"}, readNames(t, directory, 0))
	})
}

func TestSmallListingIsOneRequest(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.openClient()
		inode := client.writeFile("file", []byte("data"))
		directory, err := client.OpenDirectory(t.Context(), superuser, fs.RootInode)
		require.NoError(t, err)
		defer directory.Close()
		requestCount := cluster.countRequests(client)
		assert.Equal(t, []string{".", "..", "file"}, readNames(t, directory, 0))
		assert.EqualValues(t, 1, requestCount.Load())

		attributes, err := client.ListAttributes(t.Context(), []uint64{inode + 1, inode})
		require.NoError(t, err)
		assert.EqualValues(t, 2, requestCount.Load())
		assert.Equal(t, []*fs.Attributes{nil, client.statPath("file")}, attributes)
	})
}
