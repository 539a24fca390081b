package fs_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
)

func TestImportOfSeveralEntriesCreatesAllOrNone(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		const holeLength = 2 * fs.MaxImportedFileSize
		client, ctx := cluster.openClient(), t.Context()
		sparse := fs.Import{
			Attributes:   &fs.Attributes{Mode: syscall.S_IFREG | 0o644, Size: holeLength + 3, ModifyTime: time.Now()},
			DataByOffset: map[int64][]byte{holeLength: []byte("abc")},
		}
		importNames := func(first, second string) error {
			return getError(client.ImportEntries(ctx, superuser, fs.RootInode, []fs.NamedImport{{Import: sparse, Name: first}, {Import: sparse, Name: second}}))
		}
		replacedInode := client.writeFile("old", nil)
		require.NoError(t, getError(client.MakeDirectory(ctx, superuser, fs.RootInode, "directory", 0o755)))
		assertErrno(t, syscall.EISDIR, importNames("new", "directory"))
		assertErrno(t, syscall.ENOENT, getError(client.Lookup(ctx, superuser, fs.RootInode, "new")))

		require.NoError(t, importNames("new", "old"))
		for _, name := range []string{"new", "old"} {
			require.Equal(t, append(make([]byte, holeLength), "abc"...), readAll(t, client.openFile(name)))
		}
		cluster.waitUntilReclaimed(replacedInode)
	})
}
