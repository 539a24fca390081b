package mount_test

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// sidecarFilter gives changes the thread ID of a caller outside the PID namespace.
type sidecarFilter struct {
	fuse.RawFileSystem
	// beforeChange runs once, between the kernel's checks and its next such request.
	beforeChange atomic.Pointer[func()]
}

func (f *sidecarFilter) hideCaller(header *fuse.InHeader) fuse.RawFileSystem {
	header.Pid = 0
	if hook := f.beforeChange.Swap(nil); hook != nil {
		(*hook)()
	}
	return f.RawFileSystem
}

func (f *sidecarFilter) Create(cancel <-chan struct{}, input *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	return f.hideCaller(&input.InHeader).Create(cancel, input, name, out)
}

func (f *sidecarFilter) Mkdir(cancel <-chan struct{}, input *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return f.hideCaller(&input.InHeader).Mkdir(cancel, input, name, out)
}

func (f *sidecarFilter) Unlink(cancel <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return f.hideCaller(header).Unlink(cancel, header, name)
}

func (f *sidecarFilter) Rename(cancel <-chan struct{}, input *fuse.RenameIn, oldName, newName string) fuse.Status {
	return f.hideCaller(&input.InHeader).Rename(cancel, input, oldName, newName)
}

func (f *sidecarFilter) SetAttr(cancel <-chan struct{}, input *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	return f.hideCaller(&input.InHeader).SetAttr(cancel, input, out)
}

func (f *sidecarFilter) SetXAttr(cancel <-chan struct{}, input *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	return f.hideCaller(&input.InHeader).SetXAttr(cancel, input, name, value)
}

func (f *sidecarFilter) GetXAttr(cancel <-chan struct{}, header *fuse.InHeader, name string, destination []byte) (uint32, fuse.Status) {
	header.Pid = 0
	return f.RawFileSystem.GetXAttr(cancel, header, name, destination)
}

func (f *sidecarFilter) Read(cancel <-chan struct{}, input *fuse.ReadIn, destination []byte) (fuse.ReadResult, fuse.Status) {
	input.Pid = 0
	return f.RawFileSystem.Read(cancel, input, destination)
}

func (f *sidecarFilter) Write(cancel <-chan struct{}, input *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	return f.hideCaller(&input.InHeader).Write(cancel, input, data)
}

func (f *sidecarFilter) SetLkw(cancel <-chan struct{}, input *fuse.LkIn) fuse.Status {
	return f.hideCaller(&input.InHeader).SetLkw(cancel, input)
}

// startSidecarPair is startMountPair with a sidecarFilter and a threadIDFilter on the first mount.
func startSidecarPair(t *testing.T) (mountPair, *sidecarFilter) {
	requireFUSE(t)
	cluster, filter := testcluster.Start(t, testcluster.Config{NodeCount: 3}), &sidecarFilter{}
	mounts := mountPair{mount.StartIntercepted(t, openFileSystem(t, cluster), func(handler fuse.RawFileSystem) fuse.RawFileSystem {
		filter.RawFileSystem = handler
		return threadIDFilter{filter}
	}), createMountPoint(t)}
	startMount(t, openFileSystem(t, cluster), mounts[1])
	return mounts, filter
}

func TestChangeOfUninspectableCallerRespectsChmodAfterKernelCheck(t *testing.T) {
	mounts, filter := startSidecarPair(t)
	for name, form := range map[string]struct {
		changedName string
		deniedMode  uint32
		deniedError error
		change      func(path string) error
	}{
		"create":        {"", 0o755, unix.EACCES, func(path string) error { return openAndCall(unix.O_RDWR|unix.O_CREAT, nil)(path + "-new") }},
		"mkdir":         {"", 0o707, unix.EACCES, func(path string) error { return unix.Mkdir(path+"-new", 0o755) }},
		"rename":        {"", 0o755, unix.EACCES, func(path string) error { return unix.Rename(path, path+"-new") }},
		"unlink":        {"", 0o755, unix.EACCES, unix.Unlink},
		"sticky unlink": {"", 0o1777, unix.EPERM, unix.Unlink},
		"truncate":      {"file", 0o755, unix.EACCES, func(path string) error { return unix.Truncate(path, 1) }},
		"setxattr":      {"file", 0o755, unix.EACCES, func(path string) error { return unix.Setxattr(path, "user.name", nil, 0) }},
	} {
		for mode, expectedError := range map[uint32]error{form.deniedMode: form.deniedError, 0o770: nil} {
			localPath, remotePath := mounts.getPaths(fmt.Sprint(name, mode))
			require.NoError(t, os.Mkdir(remotePath, 0o777))
			writeFile(t, remotePath+"/file", nil)
			for _, path := range []string{remotePath, remotePath + "/file"} {
				require.NoError(t, errors.Join(os.Chown(path, 0, testGroupID), unix.Chmod(path, 0o777)))
			}
			filter.beforeChange.Store(new(func() {
				assert.NoError(t, unix.Chmod(remotePath+"/"+form.changedName, mode))
				assert.NoError(t, unix.Stat(localPath, new(unix.Stat_t)))
			}))
			runAsUser(t, testUserID, []int{testGroupID}, func() {
				assert.ErrorIs(t, form.change(localPath+"/file"), expectedError, "%s with mode %o", name, mode)
			})
		}
	}
}

func TestUninspectableCallerKeepsItsRightsAfterRemoteChown(t *testing.T) {
	mounts, filter := startSidecarPair(t)
	member, administrator := identity{UserID: testUserID, GroupIDs: []int{testGroupID}}, identity{UserID: testUserID, Capabilities: fileCapabilities}
	for name, form := range map[string]struct {
		user         identity
		ownerID      int
		change       func(path string) error
		expectedMode uint32
	}{
		"chmod":              {member, testUserID, func(path string) error { return unix.Chmod(path, 0o2775) }, 0o2775},
		"chgrp":              {identity{UserID: testUserID, GroupIDs: []int{otherUserID}}, testUserID, func(path string) error { return os.Chown(path, -1, otherUserID) }, 0o660},
		"truncate":           {member, otherUserID, func(path string) error { return unix.Truncate(path, 1) }, 0o660},
		"chmod of non-owner": {administrator, otherUserID, func(path string) error { return unix.Chmod(path, 0o2775) }, 0o2775},
	} {
		localPath, remotePath := mounts.getPaths(name)
		writeFile(t, localPath, nil)
		require.NoError(t, errors.Join(unix.Chmod(remotePath, 0o660), os.Chown(remotePath, form.ownerID, testGroupID)))
		runConcurrently(1, func(int) {
			form.user.assume(t)
			assert.NoError(t, form.change(localPath), name)
		})
		assert.Equal(t, unix.S_IFREG|form.expectedMode, getStatus(t, remotePath).Mode, name)
	}

	localPath, remotePath := mounts.getPaths("file")
	runAsUser(t, testUserID, nil, func() {
		descriptor := openFile(t, localPath, unix.O_RDWR|unix.O_CREAT)
		filter.beforeChange.Store(new(func() {
			assert.NoError(t, errors.Join(os.Chown(remotePath, 0, 0), unix.Access(localPath, unix.R_OK)))
		}))
		for range 2 {
			assert.Error(t, unix.Fchmod(descriptor, 0o777), "fchmod of the former owner") //nolint:testifylint // This is not the test's goroutine.
		}
	})
}

func TestUninspectableUserTruncatesToOutdatedCachedSize(t *testing.T) {
	file := startOutcomeFile(t)
	descriptor := openFile(t, file.path, unix.O_WRONLY)
	file.hidesCallers.Store(true)
	file.appendRemotely(t, "remote")
	runAsUser(t, testUserID, nil, func() { assert.NoError(t, unix.Ftruncate(descriptor, 0)) })
	file.requireContent(t, nil)
}

// After fallocate, the kernel omits its probe of security.capability.
func TestUninspectableCallerTruncatesToEarlierSizeAfterFallocate(t *testing.T) {
	mounts, _ := startSidecarPair(t)
	descriptor := openFile(t, mounts[0]+"/file", unix.O_WRONLY|unix.O_CREAT)
	require.NoError(t, unix.Ftruncate(descriptor, 8192))
	require.NoError(t, unix.Fallocate(descriptor, 0, 0, 8192))
	require.NoError(t, unix.Ftruncate(descriptor, 0))
}

// The kernel reads the length of security.capability before ftruncate, and the mount has no other sign of that call.
func TestRollbackAfterCapabilityProbeTruncatesNothing(t *testing.T) {
	file := startOutcomeFile(t)
	descriptor := openFile(t, file.path, unix.O_WRONLY|unix.O_APPEND|unix.O_DIRECT)
	file.hidesCallers.Store(true)
	writeAt(t, descriptor, []byte("header"), 0)
	file.appendRemotely(t, "remote")
	require.ErrorIs(t, getError(unix.Fgetxattr(descriptor, "security.capability", nil)), unix.ENODATA)
	require.Equal(t, -int(unix.EFAULT), runAIO(t, asyncRequest{descriptor: descriptor, data: allocateWithInaccessiblePage(t, 4096, 0), isWrite: true}))
	file.requireContent(t, []byte("headerremote"))
}

// runOvertakenRollback lets another thread's probe come between a rollback and its request.
func runOvertakenRollback(t *testing.T) error {
	mounts, filter := startSidecarPair(t)
	localPath, remotePath := mounts.getPaths("file")
	descriptor := openFile(t, localPath, unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND|unix.O_DIRECT)
	writeFile(t, remotePath, []byte("remote"))
	filter.beforeChange.Store(new(func() { _, _ = unix.Fgetxattr(descriptor, "security.capability", nil) }))
	require.Equal(t, -int(unix.EFAULT), runAIO(t, asyncRequest{descriptor: descriptor, data: allocateWithInaccessiblePage(t, 4096, 0), isWrite: true}))
	if getStatus(t, remotePath).Size == 0 {
		return errors.New("the rollback has emptied the file")
	}
	return nil
}

func TestRollbackThatProbeOvertakesTruncatesNothing(t *testing.T) {
	require.NoError(t, runOvertakenRollback(t))
}

// The cached size rises after the kernel has read it for the rollback.
func TestRollbackToReplacedSizeTruncatesNothing(t *testing.T) {
	mounts, filter := startSidecarPair(t)
	localPath, remotePath := mounts.getPaths("file")
	descriptor := openFile(t, localPath, unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND|unix.O_DIRECT)
	writeAt(t, descriptor, []byte("header"), 0)
	writeAt(t, openFile(t, remotePath, unix.O_WRONLY|unix.O_APPEND), []byte("remote"), 0)
	filter.beforeChange.Store(new(func() { assert.NoError(t, unix.Fstat(descriptor, new(unix.Stat_t))) }))
	require.Equal(t, -int(unix.EFAULT), runAIO(t, asyncRequest{descriptor: descriptor, data: allocateWithInaccessiblePage(t, 4096, 0), isWrite: true}))
	require.Nil(t, filter.beforeChange.Load(), "the kernel has sent no rollback")
	requireContent(t, remotePath, []byte("headerremote"))
	require.NoError(t, unix.Ftruncate(descriptor, int64(len("header"))))
	requireContent(t, remotePath, []byte("header"))
}
