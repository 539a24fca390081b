package mount_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/fs/mount/entrygrant"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// grantFixture is a mount with the directories "granted" and "spare", and another client.
type grantFixture struct {
	t                      *testing.T
	cluster                *testcluster.Cluster
	clientName, root, path string
	local, remote          *fs.FileSystem
	inode                  uint64
	// beforeGrant runs once, before the next reply that gives "granted" a timeout. beforeRemoval runs once before an RMDIR or RENAME.
	beforeGrant, beforeRemoval atomic.Pointer[func()]
	// lookupCount counts the lookups of "granted".
	lookupCount atomic.Int64
}

type grantInterceptor struct {
	fuse.RawFileSystem
	fixture *grantFixture
}

func (i grantInterceptor) Lookup(cancel <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	status := i.RawFileSystem.Lookup(cancel, header, name, out)
	if name == "granted" {
		if i.fixture.lookupCount.Add(1); out.EntryTimeout() > 0 {
			runHookOnce(&i.fixture.beforeGrant)
		}
	}
	return status
}

func newGrantFixture(t *testing.T) *grantFixture {
	requireFUSE(t)
	requireKernelStacks(t)
	cluster := testcluster.Start(t, testcluster.Config{NodeCount: 3})
	client := cluster.StartClient()
	f := &grantFixture{t: t, cluster: cluster, clientName: client.Name, local: openFileSystemOn(t, client), remote: openFileSystem(t, cluster)}
	f.root = mount.StartIntercepted(t, f.local, func(handler fuse.RawFileSystem) fuse.RawFileSystem {
		return grantInterceptor{removalInterceptor{handler, func() { runHookOnce(&f.beforeRemoval) }}, f}
	})
	f.path, f.inode = f.root+"/granted", f.makeRemotely("granted")
	f.makeRemotely("spare")
	return f
}

func (f *grantFixture) makeRemotely(name string) (inode uint64) {
	attributes, err := f.remote.MakeDirectory(f.t.Context(), fs.Credentials{}, fs.RootInode, name, 0o755)
	require.NoError(f.t, err)
	return attributes.Inode
}

func (f *grantFixture) renameRemotely(oldName, newName string, flags uint32) {
	assert.NoError(f.t, getError(f.remote.Rename(f.t.Context(), fs.Credentials{}, fs.RootInode, oldName, fs.RootInode, newName, flags)))
}

// waitForGrant looks up f.path until a reply has a timeout, and sends no request after that. The mount is paused before the reply, during duringPause.
func (f *grantFixture) waitForGrant(duringPause func()) {
	assert.NoError(f.t, unix.Stat(f.path, new(unix.Stat_t))) // A directory gets no grant before its first GETATTR.
	f.beforeGrant.Store(&duringPause)
	repeatUntil(f.t, "the entry has a timeout", func() bool {
		_, _ = unix.Readlink(f.path, make([]byte, 1))
		return f.beforeGrant.Load() == nil
	})
}

func TestKernelCachesEntryOfFrequentDirectory(t *testing.T) {
	f := newGrantFixture(t)
	repeatUntil(t, "a stat sends no LOOKUP", func() bool {
		lookupCount := f.lookupCount.Load()
		require.Equal(t, f.inode, getStatus(t, f.path).Ino)
		return f.lookupCount.Load() == lookupCount
	})
}

func TestEntryGrantedAfterRemoteChangeIsNotUsed(t *testing.T) {
	t.Run("rename", func(t *testing.T) {
		f := newGrantFixture(t)
		f.waitForGrant(func() { f.renameRemotely("granted", "moved", 0) })
		require.ErrorIs(t, unix.Stat(f.path, new(unix.Stat_t)), unix.ENOENT)
	})
	t.Run("exchange behind a cut link", func(t *testing.T) {
		f := newGrantFixture(t)
		f.waitForGrant(func() {
			f.cluster.Network.Isolate(f.clientName)
			f.renameRemotely("granted", "spare", fs.RenameExchange)
			f.cluster.Heal()
			assert.NoError(t, getError(f.local.GetAttributes(t.Context(), fs.RootInode))) // The reconnection would outlast the timeout.
		})
		require.NotEqual(t, f.inode, getStatus(t, f.path).Ino)
	})
	t.Run("chown", func(t *testing.T) {
		const userID = 1234
		f := newGrantFixture(t)
		require.NoError(t, os.Chmod(filepath.Dir(f.root), 0o755))
		runAsUser(t, userID, []int{userID}, func() {
			f.waitForGrant(func() {
				assert.NoError(t, getError(f.remote.SetAttributes(t.Context(), fs.Credentials{}, f.inode, fs.AttributeChanges{UserID: new(uint32(userID))})))
			})
			assert.NoError(t, unix.Chmod(f.path, 0o700))
		})
	})
}

func TestGrantEndsWithoutFurtherRequestOfItsThread(t *testing.T) {
	for _, state := range []string{"exited", "blocked", "running"} {
		t.Run(state, func(t *testing.T) {
			f, granted := newGrantFixture(t), make(chan struct{})
			var holder sync.WaitGroup
			t.Cleanup(holder.Wait)
			holder.Go(func() {
				runtime.LockOSThread()
				f.waitForGrant(func() { f.renameRemotely("granted", "moved", 0) })
				close(granted)
				for ctx := t.Context(); state != "exited" && ctx.Err() == nil; {
					if state == "blocked" {
						<-ctx.Done()
					}
				}
			})
			<-granted
			require.ErrorIs(t, unix.Stat(f.path, new(unix.Stat_t)), unix.ENOENT)
		})
	}
}

func TestLocalRenameMovesNoTimeout(t *testing.T) {
	f := newGrantFixture(t)
	spareInode := getStatus(t, f.root+"/spare").Ino
	// The kernel applies the paused reply to the entry under its new name, in another directory.
	renamed := make(chan error, 1)
	f.waitForGrant(func() {
		go func() {
			renamed <- errors.Join(unix.Rename(f.path, f.root+"/spare/moved"),
				getError(f.remote.Rename(t.Context(), fs.Credentials{}, spareInode, "moved", spareInode, "final", 0)))
		}()
		assert.Never(t, func() bool { return len(renamed) > 0 }, 10*entrygrant.ExpiryDelay, time.Millisecond, "the rename has overtaken the reply")
	})
	require.NoError(t, <-renamed)
	require.ErrorIs(t, unix.Stat(f.root+"/spare/moved", new(unix.Stat_t)), unix.ENOENT)
}

func TestCachedDirectoryThatMovesDuringItsRemovalStaysUsable(t *testing.T) {
	f := newGrantFixture(t)
	runtime.LockOSThread() // The thread of the rmdir then has no last lookup.
	defer runtime.UnlockOSThread()
	repeatUntil(t, "an rmdir has used the cached entry", func() bool {
		moved := openFile(t, f.path, unix.O_RDONLY|unix.O_DIRECTORY)
		f.waitForGrant(func() {})
		var wasCached atomic.Bool
		lookupCount := f.lookupCount.Load()
		f.beforeRemoval.Store(new(func() {
			wasCached.Store(f.lookupCount.Load() == lookupCount)
			f.renameRemotely("granted", "spare", fs.RenameExchange)
		}))
		runConcurrently(1, func(int) { assert.NoError(t, unix.Rmdir(f.path)) })
		require.NoError(t, unix.Mkdirat(moved, "child", 0o755))
		require.NoError(t, unix.Rmdir(f.root+"/spare/child"))
		f.makeRemotely("granted")
		return wasCached.Load()
	})
}

func TestRenameOntoFormerlyCachedNameSucceeds(t *testing.T) {
	f := newGrantFixture(t)
	openFile(t, f.path, unix.O_PATH) // The kernel keeps the node.
	f.waitForGrant(func() { f.renameRemotely("granted", "moved", 0) })
	require.NoError(t, unix.Rename(f.root+"/spare", f.path))
}

func TestConcurrentWalksSeeEachRemoteReplacement(t *testing.T) {
	const readerCount, replacementCount = 3, 4
	f := newGrantFixture(t)
	// Each replacement has a higher group ID.
	var minGroupID atomic.Uint32
	for range readerCount {
		defer repeatInBackground(t, func() {
			var status unix.Stat_t
			expected := minGroupID.Load()
			if assert.NoError(t, unix.Stat(f.path+"/.", &status)) {
				assert.GreaterOrEqual(t, status.Gid, expected)
			}
		})()
	}
	for groupID := uint32(1); groupID <= replacementCount; groupID++ {
		name := fmt.Sprint("replacement-", groupID)
		require.NoError(t, getError(f.remote.SetAttributes(t.Context(), fs.Credentials{}, f.makeRemotely(name), fs.AttributeChanges{GroupID: &groupID})))
		f.waitForGrant(func() {})
		f.renameRemotely(name, "granted", fs.RenameExchange)
		minGroupID.Store(groupID)
	}
}

// repeatUntil is waitUntil on the calling thread, without a delay between the attempts.
func repeatUntil(t *testing.T, description string, attempt func() bool) {
	for deadline := time.Now().Add(conditionTimeout); !attempt(); {
		if !assert.True(t, time.Now().Before(deadline), description) {
			return
		}
	}
}
