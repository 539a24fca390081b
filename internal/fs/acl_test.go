package fs_test

import (
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/acl"
)

// encodeDenyingACL returns an ACL of mode 0777 that gives no permission to userIDs.
func encodeDenyingACL(userIDs ...uint32) []byte {
	entries := []acl.Entry{{Tag: acl.TagOwner, Permissions: 7}}
	for _, userID := range userIDs {
		entries = append(entries, acl.Entry{Tag: acl.TagUser, ID: userID})
	}
	for _, tag := range []acl.Tag{acl.TagOwningGroup, acl.TagMask, acl.TagOther} {
		entries = append(entries, acl.Entry{Tag: tag, Permissions: 7})
	}
	return []byte(acl.Encode(entries...))
}

func TestACLOfAnotherClientDecidesTheNextCall(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		ctx, clients, user := t.Context(), cluster.openClients(2), fs.Credentials{UserID: 1000, GroupID: 1000}
		directory := clients[0].makeDirectory("directory")
		setACL := func(value []byte) error {
			return clients[0].SetXattr(ctx, superuser, directory, acl.AccessName, value, 0)
		}
		_, err := clients[1].MakeDirectory(ctx, user, directory, "first", 0o777)
		require.NoError(t, err)
		require.ErrorIs(t, setACL(encodeDenyingACL(1000)), syscall.EOPNOTSUPP)
		require.NoError(t, clients[1].EnableACLs(ctx, superuser))

		const maxUserCount = acl.MaxEntryCount - 4
		valid := encodeDenyingACL(slices.Repeat([]uint32{1000}, maxUserCount)...)
		assert.ErrorIs(t, setACL(encodeDenyingACL(make([]uint32, maxUserCount+1)...)), syscall.E2BIG)
		maskOffset := len(valid) - 16
		for _, invalid := range [][]byte{valid[:3], valid[:13], valid[:maskOffset+8], slices.Concat(valid[:maskOffset], valid[maskOffset+8:]), slices.Concat(encodeDenyingACL(), valid[4:12])} {
			assert.ErrorIs(t, setACL(invalid), syscall.EINVAL)
		}
		require.NoError(t, setACL(valid))

		_, err = clients[1].MakeDirectory(ctx, user, directory, "second", 0o777)
		assert.ErrorIs(t, err, syscall.EACCES)
		_, err = clients[1].ResolvePath(ctx, user, "directory/first", true)
		assert.ErrorIs(t, err, syscall.EACCES)
	})
}

func TestACLsCostNoRoundTrip(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		ctx, client, user := t.Context(), cluster.openClient(), fs.Credentials{UserID: 1000, GroupID: 1000}
		directory, requestCount := client.makeDirectory("directory"), cluster.countRequests(client)
		countRequests := func(name string) int64 {
			requestCount.Store(0)
			attributes, err := client.MakeNode(ctx, user, directory, name, 0o644, 0)
			require.NoError(t, err)
			_, err = client.ListXattrs(ctx, user, attributes.Inode)
			require.NoError(t, err)
			require.NoError(t, client.CheckAccess(ctx, fs.Credentials{UserID: 1001}, attributes.Inode, fs.MayRead))
			return requestCount.Load()
		}
		const expectedCount = 2 // The lookup of the name, and the commit.
		countRequests("first")
		assert.EqualValues(t, expectedCount, countRequests("without"))
		require.NoError(t, client.EnableACLs(ctx, superuser))
		require.NoError(t, client.SetXattr(ctx, superuser, directory, acl.DefaultName, encodeDenyingACL(2000), 0))
		countRequests("second")
		assert.EqualValues(t, expectedCount, countRequests("with"))
	})
}
