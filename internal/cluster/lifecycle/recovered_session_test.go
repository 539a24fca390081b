package lifecycle_test

import (
	"bytes"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/fsck"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

var (
	openFileContent = []byte("content")
	exclusiveLock   = fs.Lock{Type: fs.LockWrite, IsFlock: true, Owner: 1}
)

func (f *fixture) openFileSystem(client *kvclient.Client) *fs.FileSystem {
	fileSystem, err := fs.Open(f.t.Context(), fs.Config{KV: client})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { fileSystem.Close() })
	return fileSystem
}

func (f *fixture) openFileSystems(count int) (fileSystems []*fs.FileSystem) {
	for range count {
		fileSystems = append(fileSystems, f.openFileSystem(f.NewClient()))
	}
	return fileSystems
}

func (f *fixture) writeOpenFile(file *fs.File) error {
	return file.Write(f.t.Context(), superuser, bytes.NewReader(openFileContent), 0, int64(len(openFileContent)))
}

func (f *fixture) createOpenFile(fileSystem *fs.FileSystem, name string) *fs.File {
	file, _, err := fileSystem.OpenPath(f.t.Context(), superuser, "/"+name, syscall.O_RDWR|syscall.O_CREAT, 0o644)
	require.NoError(f.t, err)
	require.NoError(f.t, f.writeOpenFile(file))
	return file
}

func (f *fixture) requireOpenFileContent(files ...*fs.File) {
	for _, file := range files {
		actual := make([]byte, len(openFileContent))
		_, err := file.ReadAt(f.t.Context(), actual, 0)
		require.NoError(f.t, err)
		require.Equal(f.t, openFileContent, actual)
	}
}

// recoverFromNodeZero follows a crash of that node, whose replicas lag.
func (f *fixture) recoverFromNodeZero() {
	f.CrashNode(1, 2)
	f.RestartNode(0)
	require.NotEmpty(f.t, f.recoverInSteps(1, 2))
}

func TestRecoveryLeavesNoPinOrLockThatWentBack(t *testing.T) {
	runWithConfig(t, testcluster.Config{RunsMaintenance: true}, func(t *testing.T, f *fixture) {
		ctx, lock := t.Context(), exclusiveLock
		clients := f.openFileSystems(2)
		openFile := func(clientIndex int, name string) *fs.File { return f.createOpenFile(clients[clientIndex], name) }
		unlinked, unlocked := openFile(0, "unlinked"), openFile(0, "unlocked")
		require.NoError(t, clients[0].Unlink(ctx, superuser, fs.RootInode, "unlinked"))
		require.NoError(t, unlocked.SetLock(ctx, lock, false))
		require.NoError(t, openFile(1, "pinned").Close(ctx))
		time.Sleep(10 * time.Second)

		f.CrashNode(0)
		require.NoError(t, unlocked.Close(ctx))
		pinned := openFile(0, "pinned")
		time.Sleep(10 * time.Second)
		f.recoverFromNodeZero()
		require.NoError(t, fsck.Repair(ctx, f.NewClient(), func(string) {}))

		require.NoError(t, clients[1].Unlink(ctx, superuser, fs.RootInode, "pinned"))
		time.Sleep(time.Minute)
		f.requireOpenFileContent(pinned, unlinked)
		require.NoError(t, openFile(1, "unlocked").SetLock(ctx, lock, false))
	})
}

func TestLockThatARecoveryLostFencesItsHolder(t *testing.T) {
	for _, runsMaintenance := range []bool{false, true} {
		t.Run(fmt.Sprint("maintenance=", runsMaintenance), func(t *testing.T) {
			runWithConfig(t, testcluster.Config{RunsMaintenance: runsMaintenance}, func(t *testing.T, f *fixture) {
				clients := f.openFileSystems(2)
				former := f.createOpenFile(clients[0], "file")
				time.Sleep(10 * time.Second)
				f.CrashNode(0)
				require.NoError(t, former.SetLock(t.Context(), exclusiveLock, false))
				f.recoverFromNodeZero()

				require.NoError(t, f.createOpenFile(clients[1], "file").SetLock(t.Context(), exclusiveLock, false))
				require.ErrorIs(t, f.writeOpenFile(former), fs.ErrSessionExpired)
			})
		})
	}
}

func TestRecoveryRaisesTheEpochAndExpiresNoSession(t *testing.T) {
	runWithConfig(t, testcluster.Config{RunsMaintenance: true}, func(t *testing.T, f *fixture) {
		readEpoch := func() int64 {
			epoch, err := fs.NewSessionTable(f.NewClient()).ReadEpoch(t.Context())
			require.NoError(t, err)
			return epoch.GetField(schema.EpochFieldCurrent)
		}
		fileSystem := f.openFileSystem(f.NewClient())
		unlinked := f.createOpenFile(fileSystem, "unlinked")
		require.NoError(t, fileSystem.Unlink(t.Context(), superuser, fs.RootInode, "unlinked"))
		time.Sleep(10 * time.Second)
		f.CrashNode(0)
		time.Sleep(5 * time.Minute)
		passedEpoch := readEpoch()
		f.recoverFromNodeZero()
		require.Greater(t, readEpoch(), passedEpoch)
		time.Sleep(time.Minute)
		f.requireOpenFileContent(unlinked)
	})
}

func TestEndOfAllSessionsKeepsOpenFilesUntilTheirClientsHavePinnedThem(t *testing.T) {
	runWithConfig(t, testcluster.Config{RunsMaintenance: true}, func(t *testing.T, f *fixture) {
		ctx, client := t.Context(), f.StartClient()
		defer client.Close()
		fileSystem, err := fs.Open(ctx, fs.Config{KV: client.KV})
		require.NoError(t, err)
		defer fileSystem.Close()
		createUnlinkedFile := func(name string) *fs.File {
			file := f.createOpenFile(fileSystem, name)
			require.NoError(t, fileSystem.Unlink(ctx, superuser, fs.RootInode, name))
			return file
		}
		pinned := createUnlinkedFile("pinned")
		time.Sleep(10 * time.Second)
		unpinned := createUnlinkedFile("unpinned")
		f.Network.Isolate(client.Name)
		time.Sleep(3 * time.Second)
		require.NoError(t, fs.NewSessionTable(f.NewClient()).EndAllSessions(ctx))
		time.Sleep(2 * time.Second)
		f.Network.Heal()
		time.Sleep(time.Minute)
		f.requireOpenFileContent(pinned, unpinned)

		require.NoError(t, pinned.Close(ctx))
		time.Sleep(10 * time.Second)
		stat, err := client.KV.Get(ctx, pinned.GetInode(), schema.StatKey())
		require.NoError(t, err)
		require.Nil(t, stat)
	})
}

func TestEndOfAllSessionsKeepsTheKeysOfASubscriptionForItsLifetime(t *testing.T) {
	runWithConfig(t, testcluster.Config{RunsMaintenance: true}, func(t *testing.T, f *fixture) {
		ctx, client := t.Context(), f.NewClient()
		inode := f.createOpenFile(f.openFileSystem(f.NewClient()), "file").GetInode()
		time.Sleep(10 * time.Second)
		pins, err := client.Read(ctx, kvclient.ScanKeys(inode, schema.PinPrefix(), wire.GetPrefixEnd(schema.PinPrefix()), 1))
		require.NoError(t, err)
		require.Len(t, pins[0].Rows, 1)
		// A subscriber key is deleted together with its pin.
		hasPin := func() bool {
			pin, err := client.Get(ctx, inode, pins[0].Rows[0].Key)
			require.NoError(t, err)
			return pin != nil
		}
		startTime := time.Now()
		require.NoError(t, fs.NewSessionTable(client).EndAllSessions(ctx))
		time.Sleep(time.Until(startTime.Add(9 * time.Second)))
		require.True(t, hasPin())
		time.Sleep(10 * time.Second)
		require.False(t, hasPin())
	})
}
