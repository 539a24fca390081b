package fs_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
)

func TestChangeOfBytesRemovesFileCapabilities(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		const name = "security.capability"
		stream, other := cluster.openClient().startStream("/file"), cluster.openClient()
		ctx, inode := t.Context(), stream.file.GetInode()
		changes := []func(){
			func() { stream.writeAt(0, 10) },
			func() { require.NoError(t, stream.file.Allocate(ctx, superuser, unix.FALLOC_FL_ZERO_RANGE, 0, 10)) },
			func() {
				_, err := stream.client.SetAttributes(ctx, superuser, inode, fs.AttributeChanges{Size: new(int64)})
				require.NoError(t, err)
			},
		}
		for index := range fs.MaxXattrCount + 1 {
			require.NoError(t, other.SetXattr(ctx, superuser, inode, name, []byte("value"), unix.XATTR_CREATE))
			value, err := other.GetXattr(ctx, superuser, inode, name)
			require.NoError(t, err)
			require.Equal(t, "value", string(value))

			changes[index%len(changes)]()
			_, err = other.GetXattr(ctx, superuser, inode, name)
			require.ErrorIs(t, err, syscall.ENODATA)
			require.ErrorIs(t, other.RemoveXattr(ctx, superuser, inode, name), syscall.ENODATA)
			names, err := other.ListXattrs(ctx, superuser, inode)
			require.NoError(t, err)
			require.Empty(t, names)
		}
	})
}
