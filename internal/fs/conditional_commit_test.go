package fs_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
)

func TestMaxSizeIsAConditionOfTheCommit(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		writer, other, ctx := cluster.openClient(), cluster.openClient(), t.Context()
		for path, length := range map[string]int{"/inline": 3, "/staged": 4 << 20} {
			file := other.openFile(path)
			transaction, err := writer.BeginWrite(ctx, superuser, path, 0o644, false)
			require.NoError(t, err)
			require.NoError(t, transaction.WriteAt(ctx, make([]byte, length), 0))
			require.NoError(t, transaction.RequireMaxSize(ctx, int64(length)))
			longer := makeRandomBytes(1, length+1)
			require.NoError(t, writeAt(t, file, longer, 0))
			require.ErrorIs(t, transaction.Commit(ctx), fs.ErrSizeAboveMaximum)
			assert.Equal(t, longer, writer.readFile(path))
		}
	})
}

func TestMetadataChangeChecksPermissions(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client, ctx, owner := cluster.openClient(), t.Context(), makeUser(1000, 1000)
		inode := client.writeFile("file", []byte("former"))
		before, err := client.SetAttributes(ctx, superuser, inode, fs.AttributeChanges{UserID: new(uint32(1000)), Mode: new(uint32(0o666))})
		require.NoError(t, err)
		overwrite := func(user fs.Credentials, change fs.MetadataChange) error {
			transaction, err := client.BeginWrite(ctx, user, "/file", 0, false)
			require.NoError(t, err)
			require.NoError(t, transaction.WriteAt(ctx, []byte("latest"), 0))
			change.ExpectedChangeTime, change.ModifyTime = before.ChangeTime, time.Unix(1, 0)
			_ = transaction.ChangeMetadata(ctx, user, change) // Commit repeats the error.
			return transaction.Commit(ctx)
		}
		assertErrno(t, syscall.EPERM, overwrite(makeUser(2000, 2000), fs.MetadataChange{Mode: 0o666}))
		for _, change := range []fs.MetadataChange{
			{UserID: new(uint32(0))}, {GroupID: new(uint32(7))}, {Mode: 0o2755},
			{Xattrs: []fs.XattrChange{{Name: []byte("security.capability")}}}, {Xattrs: []fs.XattrChange{{Name: []byte("trusted.name")}}},
		} {
			assertErrno(t, syscall.EPERM, overwrite(owner, change))
		}
		assert.Equal(t, "former", string(client.readFile("file")))

		require.NoError(t, overwrite(owner, fs.MetadataChange{Mode: 0o4500, Xattrs: []fs.XattrChange{{Name: []byte("user.name")}}}))
		after := client.statPath("file")
		assert.Equal(t, []any{"latest", uint32(syscall.S_IFREG | 0o4500), int64(1)}, []any{string(client.readFile("file")), after.Mode, after.ModifyTime.Unix()})
		require.ErrorIs(t, overwrite(superuser, fs.MetadataChange{}), fs.ErrInodeChanged)
	})
}

func TestTransactionOnAnUnnamedFileOutlastsAnIsolation(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client, ctx, expected := cluster.openClient(), t.Context(), makeRandomBytes(1, 4<<20)
		beginUnnamed := func() (*fs.File, *fs.Transaction) {
			file, _, err := client.CreateUnnamed(ctx, superuser, fs.RootInode, syscall.O_RDWR, 0o644)
			require.NoError(t, err)
			transaction, err := file.Begin(ctx, superuser)
			require.NoError(t, err)
			require.NoError(t, transaction.WriteAt(ctx, expected, 0))
			return file, transaction
		}
		file, transaction := beginUnnamed()
		time.Sleep(observationTime)
		cluster.Network.Isolate(client.process.Name)
		time.Sleep(kvclient.DefaultTimeout)
		cluster.Heal()
		time.Sleep(2 * observationTime)
		require.NoError(t, transaction.Commit(ctx))
		require.NoError(t, getError(client.Link(ctx, superuser, file.GetInode(), fs.RootInode, "file")))
		assert.Equal(t, expected, client.readFile("file"))

		file, transaction = beginUnnamed()
		transaction.Abort()
		require.NoError(t, file.Close(ctx))
		assert.Less(t, cluster.waitUntilReclaimed(file.GetInode()), reclamationBound)
	})
}
