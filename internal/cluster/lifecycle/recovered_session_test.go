package lifecycle_test

import (
	"bytes"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/fsck"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func TestRecoveryLeavesNoPinOrLockThatWentBack(t *testing.T) {
	runWithConfig(t, testcluster.Config{RunsMaintenance: true}, func(t *testing.T, f *fixture) {
		ctx, content, lock := t.Context(), []byte("content"), fs.Lock{Type: fs.LockWrite, IsFlock: true, Owner: 1}
		var clients [2]*fs.FileSystem
		for index := range clients {
			var err error
			clients[index], err = fs.Open(ctx, fs.Config{KV: f.NewClient()})
			require.NoError(t, err)
			defer clients[index].Close()
		}
		openFile := func(clientIndex int, name string) *fs.File {
			file, _, err := clients[clientIndex].OpenPath(ctx, superuser, "/"+name, syscall.O_RDWR|syscall.O_CREAT, 0o644)
			require.NoError(t, err)
			require.NoError(t, file.Write(ctx, superuser, bytes.NewReader(content), 0, int64(len(content))))
			return file
		}
		unlinked, unlocked := openFile(0, "unlinked"), openFile(0, "unlocked")
		require.NoError(t, clients[0].Unlink(ctx, superuser, fs.RootInode, "unlinked"))
		require.NoError(t, unlocked.SetLock(ctx, lock, false))
		require.NoError(t, openFile(1, "pinned").Close(ctx))
		time.Sleep(10 * time.Second)

		f.CrashNode(0)
		require.NoError(t, unlocked.Close(ctx))
		pinned := openFile(0, "pinned")
		time.Sleep(10 * time.Second)
		f.CrashNode(1, 2)
		f.RestartNode(0)
		require.NotEmpty(t, f.recoverInSteps(1, 2))
		require.NoError(t, fsck.Repair(ctx, f.NewClient(), func(string) {}))

		require.NoError(t, clients[1].Unlink(ctx, superuser, fs.RootInode, "pinned"))
		time.Sleep(time.Minute)
		for _, file := range []*fs.File{pinned, unlinked} {
			actual := make([]byte, len(content))
			_, err := file.ReadAt(ctx, actual, 0)
			require.NoError(t, err)
			require.Equal(t, content, actual)
		}
		require.NoError(t, openFile(1, "unlocked").SetLock(ctx, lock, false))
	})
}
