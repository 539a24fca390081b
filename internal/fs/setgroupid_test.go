package fs_test

import (
	"bytes"
	"errors"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
)

func TestEveryChangeByNonMemberClearsSetGroupIDBit(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		local, remote, ctx := cluster.openClient(), cluster.openClient(), t.Context()
		data := makeRandomBytes(1, 3<<20)
		local.writeFile("source", data[:10])
		file, source := local.openFile("file"), local.openFile("source")
		for name, change := range map[string]func(fs.Credentials) error{
			"write": func(user fs.Credentials) error { return file.Write(ctx, user, bytes.NewReader(data), 0, 10) },
			"large write": func(user fs.Credentials) error {
				return file.Write(ctx, user, bytes.NewReader(data), 0, int64(len(data)))
			},
			"append":    func(user fs.Credentials) error { return getError(file.Append(ctx, user, bytes.NewReader(data), 10)) },
			"fallocate": func(user fs.Credentials) error { return file.Allocate(ctx, user, 0, 0, 1) },
			"copy":      func(user fs.Credentials) error { return getError(file.CopyRange(ctx, user, source, 0, 0, 10)) },
			"transaction": func(user fs.Credentials) error {
				transaction, err := file.Begin(ctx, user)
				require.NoError(t, err)
				return errors.Join(transaction.WriteAt(ctx, data[:10], 0), transaction.Commit(ctx))
			},
		} {
			for expectedMode, user := range map[uint32]fs.Credentials{0o666: makeUser(1, 1), 0o2666: makeUser(1, 1, 0)} {
				require.NoError(t, getError(local.SetAttributes(ctx, superuser, file.GetInode(), fs.AttributeChanges{Mode: new(uint32(0o666))})))
				for range 20 { // These can obtain a delegation.
					require.NoError(t, file.Write(ctx, user, bytes.NewReader(data), 0, 10))
				}
				require.NoError(t, getError(remote.SetAttributes(ctx, superuser, file.GetInode(), fs.AttributeChanges{Mode: new(uint32(0o6666))})))
				require.NoError(t, change(user), name)
				assert.Equal(t, syscall.S_IFREG|expectedMode, remote.statPath("file").Mode, name)
			}
		}

		// A member's writes must not obtain a delegation that a non-member then uses.
		file = local.openFile("shared")
		require.NoError(t, getError(remote.SetAttributes(ctx, superuser, file.GetInode(), fs.AttributeChanges{Mode: new(uint32(0o2666))})))
		for range 50 {
			require.NoError(t, file.Write(ctx, makeUser(1, 0), bytes.NewReader(data), 0, 10))
		}
		require.NoError(t, file.Write(ctx, makeUser(1, 1), bytes.NewReader(data), 0, 10))
		assert.EqualValues(t, syscall.S_IFREG|0o666, remote.statPath("shared").Mode)
	})
}
