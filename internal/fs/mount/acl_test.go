package mount_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/acl"
	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/kv/namedsnapshot"
	"github.com/nereidfs/nereid/internal/verify/knownbug"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func startWithACLs(ctx context.Context, config mount.Config) (*mount.Mount, error) {
	if err := config.FileSystem.EnableACLs(ctx, fs.Credentials{}); err != nil {
		return nil, err
	}
	return mount.Start(ctx, config)
}

// encodeUserACL returns an ACL of mode 0777 that gives permissions to testUserID, and none to the owning group.
func encodeUserACL(permissions uint32) []byte {
	return []byte(acl.Encode(acl.Entry{Tag: acl.TagOwner, Permissions: 7}, acl.Entry{Tag: acl.TagUser, ID: testUserID, Permissions: permissions},
		acl.Entry{Tag: acl.TagOwningGroup}, acl.Entry{Tag: acl.TagMask, Permissions: 7}, acl.Entry{Tag: acl.TagOther, Permissions: 7}))
}

// The mode never changes, and the concurrent checks offer the kernel outdated ACLs to cache.
func TestRemoteACLChangeDecidesNextCheck(t *testing.T) {
	runOnMountsWith(t, startWithACLs, func(mounts mountPair) {
		writeFile(t, mounts[0]+"/file", nil)
		require.NoError(t, os.MkdirAll(mounts[0]+"/directory/granted", 0o755))
		for name, suffix := range map[string]string{"file": "", "directory": "/granted"} {
			ownerPath, userPath := mounts.getPaths(name)
			descriptor := openFile(t, userPath, unix.O_RDONLY)
			checkAccess := func() error { return unix.Faccessat2(descriptor, "", unix.R_OK, unix.AT_EMPTY_PATH) }
			stop := repeatInBackground(t, func() {
				runAsUser(t, otherUserID, nil, func() {
					for range 20 {
						assert.NoError(t, errors.Join(checkAccess(), unix.Access(userPath+suffix, unix.R_OK)))
					}
				})
			})
			for range 40 {
				for permissions, expectedError := range map[uint32]error{0: unix.EACCES, 5: nil} {
					assert.NoError(t, unix.Setxattr(ownerPath, acl.AccessName, encodeUserACL(permissions), 0))
					actual := make([]byte, len(encodeUserACL(0)))
					assert.NoError(t, getError(unix.Fgetxattr(descriptor, acl.AccessName, actual)))
					assert.Equal(t, encodeUserACL(permissions), actual)
					runAsUser(t, testUserID, nil, func() {
						assert.Equal(t, expectedError, checkAccess(), name)
						assert.Equal(t, expectedError, openAndCall(unix.O_RDONLY, nil)(userPath+suffix), name)
					})
				}
			}
			stop()
		}
	})
}

// aclFixture is a mount with the file "file", and another client. Each hook runs once, before its request.
type aclFixture struct {
	fuse.RawFileSystem
	t                                  *testing.T
	cluster                            *testcluster.Cluster
	remote                             *fs.FileSystem
	root                               int
	inode                              uint64
	beforeACL, beforeOpen, beforeMkdir atomic.Pointer[func()]
	aclRequestCount                    atomic.Int64
	// beforeAttributesReply runs for a GETATTR of otherUserID, except of the root.
	beforeAttributesReply atomic.Pointer[func()]
	// hidesOtherUser makes that caller uninspectable.
	hidesOtherUser atomic.Bool
}

func (f *aclFixture) GetAttr(cancel <-chan struct{}, input *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	if input.Uid == otherUserID && f.hidesOtherUser.Load() {
		input.Pid = 0
	}
	status := f.RawFileSystem.GetAttr(cancel, input, out)
	if input.Uid == otherUserID && input.NodeId != fuse.FUSE_ROOT_ID {
		runHookOnce(&f.beforeAttributesReply)
	}
	return status
}

func (f *aclFixture) GetXAttr(cancel <-chan struct{}, header *fuse.InHeader, name string, destination []byte) (uint32, fuse.Status) {
	if acl.IsName(name) && header.Uid != 0 {
		if f.aclRequestCount.Add(1); header.NodeId != fuse.FUSE_ROOT_ID {
			runHookOnce(&f.beforeACL)
		}
	}
	return f.RawFileSystem.GetXAttr(cancel, header, name, destination)
}

func (f *aclFixture) Open(cancel <-chan struct{}, input *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	runHookOnce(&f.beforeOpen)
	return f.RawFileSystem.Open(cancel, input, out)
}

func (f *aclFixture) Mkdir(cancel <-chan struct{}, input *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	if runHookOnce(&f.beforeMkdir); name == "uninspectable" {
		input.Pid = 0
	}
	return f.RawFileSystem.Mkdir(cancel, input, name, out)
}

func newACLFixture(t *testing.T, enablesACLs bool) *aclFixture {
	requireFUSE(t)
	f := &aclFixture{t: t, cluster: testcluster.Start(t, testcluster.Config{NodeCount: 3, RunsMaintenance: true})}
	if f.remote = openFileSystem(t, f.cluster); enablesACLs {
		require.NoError(t, f.remote.EnableACLs(t.Context(), fs.Credentials{}))
	}
	attributes, err := f.remote.MakeNode(t.Context(), fs.Credentials{GroupID: testGroupID}, fs.RootInode, "file", 0o644, 0)
	require.NoError(t, err)
	f.inode = attributes.Inode
	f.root = openFile(t, mount.StartIntercepted(t, openFileSystem(t, f.cluster), func(handler fuse.RawFileSystem) fuse.RawFileSystem {
		f.RawFileSystem = handler
		return f
	}), unix.O_PATH)
	return f
}

func (f *aclFixture) setRemoteACL(inode uint64, name string, value []byte) {
	assert.NoError(f.t, f.remote.SetXattr(f.t.Context(), fs.Credentials{}, inode, name, value, 0))
}

func (f *aclFixture) checkAccess(path string, userID int, groupIDs ...int) (err error) {
	runAsUser(f.t, userID, groupIDs, func() { err = unix.Faccessat2(f.root, path, unix.R_OK, 0) })
	return err
}

func TestUnusedACLsCostNoRequest(t *testing.T) {
	for enablesACLs, expectedCount := range map[bool]int64{false: 0, true: 2} {
		f := newACLFixture(t, enablesACLs)
		require.NoError(t, f.checkAccess("file", testUserID))
		assert.Equal(t, expectedCount, f.aclRequestCount.Load())
	}
}

func TestRemovedACLDoesNotGiveItsMaskToTheGroup(t *testing.T) {
	f := newACLFixture(t, true)
	f.setRemoteACL(f.inode, acl.AccessName, encodeUserACL(7))
	f.beforeACL.Store(new(func() { f.setRemoteACL(f.inode, acl.AccessName, []byte(acl.Extension("").Join(0o707))) }))
	assert.ErrorIs(t, f.checkAccess("file", otherUserID, testGroupID), unix.EACCES)
	assert.Nil(t, f.beforeACL.Load())
}

func TestACLChangeAfterKernelCheckDecidesTheCall(t *testing.T) {
	f := newACLFixture(t, true)
	assertRevocation := func(inode uint64, hook *atomic.Pointer[func()], call func() error) {
		f.setRemoteACL(inode, acl.AccessName, encodeUserACL(7))
		require.NoError(t, errors.Join(unix.Mkdirat(f.root, "checked", 0), unix.Unlinkat(f.root, "checked", unix.AT_REMOVEDIR)))
		hook.Store(new(func() { f.setRemoteACL(inode, acl.AccessName, encodeUserACL(1)) }))
		runAsUser(t, testUserID, nil, func() { assert.ErrorIs(t, call(), unix.EACCES) })
	}
	f.setRemoteACL(f.inode, acl.AccessName, encodeUserACL(5)) // The mount then sees a change of the ACL alone.
	require.NoError(t, f.checkAccess("file", testUserID))
	assertRevocation(f.inode, &f.beforeOpen, func() error {
		return openAndCall(unix.O_RDONLY, nil)(fmt.Sprintf("/proc/thread-self/fd/%d/file", f.root))
	})
	for _, name := range []string{"inspectable", "uninspectable"} {
		assertRevocation(fs.RootInode, &f.beforeMkdir, func() error { return unix.Mkdirat(f.root, name, 0o755) })
	}
}

func TestFormerOwnerCannotChangeACL(t *testing.T) {
	runOnMountsWith(t, startWithACLs, func(mounts mountPair) {
		rootPath, userPath := mounts.getPaths("file")
		var descriptor int
		runAsUser(t, testUserID, nil, func() { descriptor = openFile(t, userPath, unix.O_WRONLY|unix.O_CREAT) })
		require.NoError(t, os.Chown(rootPath, 0, 0))
		runAsUser(t, testUserID, nil, func() {
			assert.ErrorIs(t, unix.Fsetxattr(descriptor, acl.AccessName, encodeUserACL(7), 0), unix.EPERM)
			assert.ErrorIs(t, unix.Fremovexattr(descriptor, acl.AccessName), unix.EPERM)
		})
	})
}

func TestSnapshotEnforcesTheACLOfItsTime(t *testing.T) {
	for _, isMountedAfterEnabling := range []bool{true, false} {
		f := newACLFixture(t, isMountedAfterEnabling)
		require.NoError(t, f.remote.EnableACLs(t.Context(), fs.Credentials{}))
		for permissions, name := range map[uint32]string{0: "denied", 7: "permitted"} {
			f.setRemoteACL(f.inode, acl.AccessName, encodeUserACL(permissions))
			require.NoError(t, getError(namedsnapshot.NewCatalog(f.cluster.NewClient()).Create(t.Context(), name)))
		}
		assert.NoError(t, f.checkAccess(".snapshots/denied/file", otherUserID))
		assert.ErrorIs(t, f.checkAccess(".snapshots/denied/file", testUserID), unix.EACCES)
		assert.NoError(t, f.checkAccess(".snapshots/permitted/file", testUserID))
	}
}

func TestMountThatPrecedesACLsPermitsNoMoreThanThey(t *testing.T) {
	f := newACLFixture(t, false)
	require.NoError(t, f.checkAccess("file", testUserID))
	require.NoError(t, f.remote.EnableACLs(t.Context(), fs.Credentials{}))
	f.setRemoteACL(f.inode, acl.AccessName, encodeUserACL(0))
	f.setRemoteACL(fs.RootInode, acl.DefaultName, encodeUserACL(0))
	require.NoError(t, unix.Mkdirat(f.root, "inheritor", 0o777))
	for _, name := range []string{"file", "inheritor"} {
		assert.ErrorIs(t, f.checkAccess(name, testUserID), unix.EACCES)
		assert.ErrorIs(t, f.checkAccess(name, otherUserID, 0, testGroupID), unix.EACCES)
		assert.NoError(t, f.checkAccess(name, otherUserID))
	}
}

// The kernel checks the mode of the latest reply, which is the owner's.
// callBesideFirstACL returns the result of call on a private directory of a mount that precedes ACLs. The kernel caches
// the mask of its first ACL between the GETATTR and the check of that call, whose user is only in the owning group.
func callBesideFirstACL(t *testing.T, hidesCaller bool, call func(directory int) error) (err error) {
	f := newACLFixture(t, false)
	runAsUser(t, otherUserID, nil, func() { assert.NoError(t, checkReadAccess(f.root)) }) // The mount reads the former setting.
	require.NoError(t, f.remote.EnableACLs(t.Context(), fs.Credentials{}))
	require.NoError(t, errors.Join(unix.Mkdirat(f.root, "private", 0o700), unix.Fchownat(f.root, "private", 0, testGroupID, 0)))
	directory := openFile(t, fmt.Sprintf("/proc/self/fd/%d/private", f.root), unix.O_PATH)
	var status unix.Stat_t
	require.NoError(t, unix.Fstat(directory, &status))
	f.hidesOtherUser.Store(hidesCaller)
	f.beforeAttributesReply.Store(new(func() {
		f.setRemoteACL(status.Ino, acl.AccessName, encodeUserACL(7))
		assert.NoError(t, unix.Fstat(directory, &status))
	}))
	runAsUser(t, otherUserID, []int{testGroupID}, func() {
		if assert.NoError(t, unix.Unshare(unix.CLONE_FS)) {
			err = call(directory)
			assert.NoError(t, unix.Chdir("/"))
		}
	})
	require.Nil(t, f.beforeAttributesReply.Load())
	return err
}

func checkReadAccess(directory int) error {
	return unix.Faccessat2(directory, "", unix.R_OK, unix.AT_EMPTY_PATH|unix.AT_EACCESS)
}

// T238
func TestMountThatPrecedesACLsGivesNoNewMaskToAccessOrChdir(t *testing.T) {
	requireKernelStacks(t)
	for name, call := range map[string]func(directory int) error{
		"access": checkReadAccess,
		"fchdir": unix.Fchdir,
		"chdir":  func(directory int) error { return unix.Chdir(fmt.Sprint("/proc/thread-self/fd/", directory)) },
	} {
		t.Run(name, func(t *testing.T) { require.ErrorIs(t, callBesideFirstACL(t, false, call), unix.EACCES) })
	}
}

func TestMountThatPrecedesACLsGivesNoNewMaskToUninspectableAccess(t *testing.T) {
	err := callBesideFirstACL(t, true, checkReadAccess)
	knownbug.ExpectFailure(t, "T238", func() error { return compareErrno(unix.EACCES, err) })
}

func TestMountThatPrecedesACLsDoesNotGiveANewMaskToTheGroup(t *testing.T) {
	f := newACLFixture(t, false)
	require.NoError(t, f.remote.EnableACLs(t.Context(), fs.Credentials{}))
	require.NoError(t, errors.Join(unix.Mkdirat(f.root, "private", 0o700), unix.Fchownat(f.root, "private", 0, testGroupID, 0), unix.Mkdirat(f.root, "private/child", 0o755)))
	var status unix.Stat_t
	for range 40 { // These lookups get the entry of the child a timeout.
		require.NoError(t, unix.Fstatat(f.root, "private/child", &status, 0))
	}
	require.NoError(t, unix.Fstatat(f.root, "private", &status, 0))
	f.beforeAttributesReply.Store(new(func() {
		f.setRemoteACL(status.Ino, acl.AccessName, encodeUserACL(7))
		assert.NoError(t, unix.Fstatat(f.root, "private", &status, 0))
	}))
	assert.ErrorIs(t, f.checkAccess("private/child", otherUserID, testGroupID), unix.EACCES)
	assert.Nil(t, f.beforeAttributesReply.Load())
	assert.NoError(t, f.checkAccess("private/child", otherUserID))
}
