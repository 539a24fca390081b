package mount_test

import (
	"bytes"
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// These tests check that a write call has one outcome, whatever happens to its requests.

// outcomeFile is a file that one client has mounted, behind hooks, and that another appends to.
type outcomeFile struct {
	fuse.RawFileSystem
	path             string
	remote           *fs.File
	remoteFileSystem *fs.FileSystem
	// hidesCallers gives requests the thread ID of a caller outside the PID namespace.
	hidesCallers atomic.Bool
	// dropsTruncations fails each SETATTR before the mount sees it, as the kernel does for a killed caller.
	dropsTruncations atomic.Bool
	// failsRefreshes fails each change after its commit, as an outage that begins then does.
	failsRefreshes atomic.Bool
	// beforeWrite can change a request, or answer it with an error. afterWrite follows any other.
	beforeWrite atomic.Pointer[func(*fuse.WriteIn) fuse.Status]
	afterWrite  atomic.Pointer[func()]
}

func startOutcomeFile(t *testing.T) *outcomeFile {
	requireFUSE(t)
	cluster := testcluster.Start(t, testcluster.Config{NodeCount: 3})
	remoteFileSystem := openFileSystem(t, cluster)
	remote, _, err := remoteFileSystem.OpenPath(t.Context(), fs.Credentials{}, "/file", unix.O_RDWR|unix.O_CREAT, 0o644)
	require.NoError(t, err)
	file, local := &outcomeFile{remote: remote, remoteFileSystem: remoteFileSystem}, openFileSystem(t, cluster)
	file.path = mount.StartIntercepted(t, local, func(handler fuse.RawFileSystem) fuse.RawFileSystem {
		file.RawFileSystem = handler
		return file
	}) + "/file"
	opened, _, err := local.OpenFile(t.Context(), fs.Credentials{}, remote.GetInode(), unix.O_RDONLY)
	require.NoError(t, err)
	set := local.AddCache(opened.GetInode(), file)
	t.Cleanup(func() { set.RemoveCache(file) })
	return file
}

func (f *outcomeFile) Refresh(context.Context, fs.ContentVersion) error {
	if f.failsRefreshes.Load() {
		return errors.New("injected failure of a refresh")
	}
	return nil
}

func (f *outcomeFile) Expire() {}

func (f *outcomeFile) Write(cancel <-chan struct{}, input *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	if f.hidesCallers.Load() {
		input.Pid = 0
	}
	if hook := f.beforeWrite.Load(); hook != nil {
		if status := (*hook)(input); !status.Ok() {
			return 0, status
		}
	}
	if hook := f.afterWrite.Load(); hook != nil {
		defer (*hook)()
	}
	return f.RawFileSystem.Write(cancel, input, data)
}

func (f *outcomeFile) SetAttr(cancel <-chan struct{}, input *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	if f.dropsTruncations.Load() {
		return fuse.EINTR
	}
	if f.hidesCallers.Load() {
		input.Pid = 0
	}
	return f.RawFileSystem.SetAttr(cancel, input, out)
}

func (f *outcomeFile) Read(cancel <-chan struct{}, input *fuse.ReadIn, destination []byte) (fuse.ReadResult, fuse.Status) {
	if f.hidesCallers.Load() {
		input.Pid = 0
	}
	return f.RawFileSystem.Read(cancel, input, destination)
}

func (f *outcomeFile) GetXAttr(cancel <-chan struct{}, header *fuse.InHeader, name string, destination []byte) (uint32, fuse.Status) {
	if f.hidesCallers.Load() {
		header.Pid = 0
	}
	return f.RawFileSystem.GetXAttr(cancel, header, name, destination)
}

func (f *outcomeFile) setHook(hook func(*fuse.WriteIn) fuse.Status) { f.beforeWrite.Store(&hook) }

func (f *outcomeFile) appendRemotely(t *testing.T, record string) {
	_, err := f.remote.Append(t.Context(), fs.Credentials{}, bytes.NewReader([]byte(record)), int64(len(record)))
	assert.NoError(t, err)
}

func (f *outcomeFile) requireContent(t *testing.T, expected []byte) {
	t.Helper()
	content := make([]byte, len(expected)+mebibyte)
	length, err := f.remote.ReadAt(t.Context(), content, 0)
	require.NoError(t, err)
	require.Equal(t, len(expected), length)
	require.True(t, bytes.Equal(expected, content[:length]), "the file begins with %q", content[:min(length, 64)])
}

// runSynchronously is runAIO with pwritev2.
func runSynchronously(_ *testing.T, request asyncRequest) int {
	length, err := unix.Pwritev2(request.descriptor, [][]byte{request.data}, request.offset, int(request.flags))
	if errno, isErrno := errors.AsType[unix.Errno](err); isErrno {
		return -int(errno)
	}
	return length
}

func TestAppendAfterFailedAppendOverwritesNothing(t *testing.T) {
	for name, form := range map[string]struct {
		appendForm
		hidesCallers bool
	}{
		"AIO with O_APPEND":        {appendForm{run: runAIO, openFlags: unix.O_APPEND | unix.O_DIRECT}, false},
		"AIO with RWF_APPEND":      {appendForm{run: runAIO, openFlags: unix.O_DIRECT, callFlags: unix.RWF_APPEND}, false},
		"uninspectable O_APPEND":   {appendForm{run: runSynchronously, openFlags: unix.O_APPEND}, true},
		"uninspectable RWF_APPEND": {appendForm{run: runSynchronously, callFlags: unix.RWF_APPEND}, true},
	} {
		t.Run(name, func(t *testing.T) {
			file := startOutcomeFile(t)
			descriptor := openFile(t, file.path, unix.O_WRONLY|form.openFlags)
			file.hidesCallers.Store(form.hidesCallers)
			file.failsRefreshes.Store(true)
			require.Equal(t, -int(unix.EIO), runSynchronously(t, asyncRequest{descriptor: descriptor, data: []byte("failed"), flags: form.callFlags}))
			file.failsRefreshes.Store(false)
			file.appendRemotely(t, "remote")
			result := form.appendData(t, descriptor, []byte("last record"))
			if result == -int(unix.ESTALE) && form.hidesCallers && form.callFlags != 0 {
				require.NoError(t, unix.Fstat(descriptor, new(unix.Stat_t)))
				result = form.appendData(t, descriptor, []byte("last record"))
			}
			file.requireContent(t, []byte("failedremotelast record"))
			require.Equal(t, len("last record"), result)
		})
	}
}

func TestCommittedAppendSucceedsAfterLaterFailures(t *testing.T) {
	for name, run := range map[string]func(*testing.T, asyncRequest) int{"write": runSynchronously, "AIO": runAIO} {
		t.Run(name, func(t *testing.T) {
			file, data := startOutcomeFile(t), generateBytes(3*mebibyte)
			descriptor := openFile(t, file.path, unix.O_RDWR|unix.O_APPEND|unix.O_DIRECT)
			file.afterWrite.Store(new(func() { file.failsRefreshes.Store(true) }))
			require.Equal(t, len(data), run(t, asyncRequest{descriptor: descriptor, data: data, isWrite: true}))
			file.requireContent(t, data)
		})
	}
}

func TestAppendsWithEqualHeadersAreWhole(t *testing.T) {
	file := startOutcomeFile(t)
	descriptor := openFile(t, file.path, unix.O_WRONLY|unix.O_APPEND|unix.O_DIRECT)
	contextID, destroyContext := createAIOContext(t)
	defer destroyContext()
	var expected []byte
	// The second header fills more than one request, and the third the whole call.
	for _, headerLength := range []int{4096, mebibyte + 4096, 3 * mebibyte} {
		first, second := generateBytes(3*mebibyte), generateBytes(3*mebibyte)
		copy(second, first[:headerLength])
		file.appendRemotely(t, "remote")
		results := submitAIO(t, contextID,
			asyncRequest{descriptor: descriptor, data: first, isWrite: true}, asyncRequest{descriptor: descriptor, data: second, isWrite: true})()
		expected = append(expected, "remote"...)
		for index, data := range [][]byte{first, second} {
			// On a slow machine, a request can stop waiting for the one that tells the two calls apart.
			if results[index] != -int(unix.ESTALE) || headerLength != mebibyte+4096 {
				require.Equal(t, len(data), results[index], "header of %d bytes", headerLength)
				expected = append(expected, data...)
			}
		}
		file.requireContent(t, expected)
	}
}

func TestAsynchronousAppendIsWholeAfterTruncationOfOwnExtension(t *testing.T) {
	file, data := startOutcomeFile(t), generateBytes(3*mebibyte)
	descriptor := openFile(t, file.path, unix.O_WRONLY|unix.O_DIRECT)
	require.Equal(t, 4096, runAIO(t, asyncRequest{descriptor: descriptor, data: data[:4096], isWrite: true}))
	truncateRemotely(t, file.remoteFileSystem, file.remote.GetInode(), 0)
	require.NoError(t, unix.Fstat(descriptor, new(unix.Stat_t)))
	file.appendRemotely(t, "remote")
	require.Equal(t, len(data), runAIO(t, asyncRequest{descriptor: descriptor, data: data, isWrite: true, flags: unix.RWF_APPEND}))
	file.requireContent(t, append([]byte("remote"), data...))
}

func TestAppendIntoHoleOfEarlierCallOverwritesNothing(t *testing.T) {
	file := startOutcomeFile(t)
	descriptor := openFile(t, file.path, unix.O_WRONLY)
	file.hidesCallers.Store(true)
	// The kernel keeps its cached size of 0, because another request of the call fails.
	file.setHook(func(input *fuse.WriteIn) fuse.Status {
		if input.Size == mebibyte {
			return fuse.EIO
		}
		return fuse.OK
	})
	file.dropsTruncations.Store(true)
	require.NoError(t, getError(unix.FcntlInt(uintptr(descriptor), unix.F_SETFL, unix.O_DIRECT)))
	data := allocateWithInaccessiblePage(t, 2*mebibyte, mebibyte+4096)[:mebibyte+9]
	require.Equal(t, -int(unix.EIO), runAIO(t, asyncRequest{descriptor: descriptor, data: data, isWrite: true}))
	truncateRemotely(t, file.remoteFileSystem, file.remote.GetInode(), 0)
	file.appendRemotely(t, "remote")
	require.ErrorIs(t, getError(unix.Pwritev2(descriptor, [][]byte{[]byte("new")}, 0, unix.RWF_APPEND)), unix.ESTALE)
	file.requireContent(t, []byte("remote"))
}

func TestAmbiguousAppendFailsWithoutEffect(t *testing.T) {
	file, data := startOutcomeFile(t), generateBytes(4*mebibyte)
	descriptor := openFile(t, file.path, unix.O_WRONLY|unix.O_DIRECT)
	file.appendRemotely(t, "remote")
	request := asyncRequest{descriptor: descriptor, data: data, isWrite: true, flags: unix.RWF_APPEND, staleLength: 2 * mebibyte}
	require.Equal(t, -int(unix.ESTALE), runIOURing(t, request))
	file.requireContent(t, []byte("remote"))
}

// The requests of such a call are atomic only by themselves, and the kernel returns the length of those before a failure.
func TestUninspectableAsynchronousAppendReturnsWhatItHasStored(t *testing.T) {
	file, data := startOutcomeFile(t), generateBytes(3*mebibyte)
	descriptor := openFile(t, file.path, unix.O_WRONLY|unix.O_DIRECT)
	file.hidesCallers.Store(true)
	file.afterWrite.Store(new(sync.OnceFunc(func() { file.appendRemotely(t, "remote") })))
	result := runAIO(t, asyncRequest{descriptor: descriptor, data: data, isWrite: true, flags: unix.RWF_APPEND})
	content := readAt(t, openFile(t, file.path, unix.O_RDONLY), 2*len(data), 0)
	stored, hasRecord := bytes.CutSuffix(content, []byte("remote"))
	require.True(t, hasRecord && bytes.HasPrefix(data, stored))
	require.Len(t, stored, result)
}

func TestOverwriteDuringAppendOfSameBytesIsNotAppended(t *testing.T) {
	file, data := startOutcomeFile(t), generateBytes(4096)
	descriptor := openFile(t, file.path, unix.O_RDWR|unix.O_DIRECT)
	writeAt(t, descriptor, make([]byte, len(data)), 0)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	contextID, destroyContext := createAIOContext(t)
	defer destroyContext()
	collectResults := submitAIO(t, contextID, asyncRequest{descriptor: descriptor, data: data, isWrite: true})
	require.Equal(t, len(data), runSynchronously(t, asyncRequest{descriptor: descriptor, data: data, flags: unix.RWF_APPEND}))
	require.Equal(t, []int{len(data)}, collectResults())
	file.requireContent(t, slices.Concat(data, data))
}

func TestRollbackOfUninspectableCallerTruncatesNothing(t *testing.T) {
	file := startOutcomeFile(t)
	descriptor := openFile(t, file.path, unix.O_WRONLY|unix.O_APPEND|unix.O_DIRECT)
	file.hidesCallers.Store(true)
	writeAt(t, descriptor, []byte("header"), 0)
	require.NoError(t, unix.Ftruncate(descriptor, int64(len("header"))))
	file.appendRemotely(t, "remote")
	require.Equal(t, -int(unix.EFAULT), runAIO(t, asyncRequest{descriptor: descriptor, data: allocateWithInaccessiblePage(t, 4096, 0), isWrite: true}))
	file.requireContent(t, []byte("headerremote"))

	// A truncation of the program to the same cached size takes effect.
	require.NoError(t, unix.Ftruncate(descriptor, int64(len("header"))))
	file.requireContent(t, []byte("header"))
}

func TestOverwriteOfOwnExtensionOfMappedFileSucceeds(t *testing.T) {
	file := startOutcomeFile(t)
	descriptor := openFile(t, file.path, unix.O_RDWR)
	writeAt(t, descriptor, []byte("header"), 0)
	requireMapped(t, []byte("header"), mapFile(t, descriptor, len("header"), unix.PROT_READ, unix.MAP_PRIVATE))
	file.hidesCallers.Store(true)
	expected := append([]byte("header"), generateBytes(20000)...)
	writeAt(t, descriptor, expected[6:], 6)
	copy(expected[10000:], "overwrite")
	writeAt(t, descriptor, []byte("overwrite"), 10000)
	file.requireContent(t, expected)
}

// A short page read lowers the cached size.
func TestAppendAfterShortPageReadOverwritesNothing(t *testing.T) {
	for name, form := range map[string]appendForm{
		"O_APPEND":   {run: runSynchronously, openFlags: unix.O_APPEND},
		"RWF_APPEND": {run: runSynchronously, callFlags: unix.RWF_APPEND},
	} {
		t.Run(name, func(t *testing.T) {
			file := startOutcomeFile(t)
			writer, reader := openFile(t, file.path, unix.O_WRONLY|form.openFlags), openDescriptor(t, file.path, unix.O_RDONLY)
			file.hidesCallers.Store(true)
			writeAt(t, writer, []byte("a record that is removed"), 0)
			require.NoError(t, getError(file.remoteFileSystem.SetAttributes(t.Context(), fs.Credentials{}, file.remote.GetInode(), fs.AttributeChanges{Size: new(int64)})))
			file.appendRemotely(t, "first")
			_, _ = unix.Sendfile(openFile(t, t.TempDir()+"/copy", unix.O_WRONLY|unix.O_CREAT), reader, new(int64), 100)
			require.NoError(t, unix.Close(reader))
			file.appendRemotely(t, "second")
			expected := "firstsecond"
			if form.appendData(t, writer, []byte("third")) != -int(unix.ESTALE) || form.callFlags == 0 {
				expected += "third"
			}
			file.requireContent(t, []byte(expected))
		})
	}
}

func TestAppendThatRaiseOvertakesOverwritesNothing(t *testing.T) {
	file, queueing, raise := startOutcomeFile(t), newEvent(), newEvent()
	descriptor := openFile(t, file.path, unix.O_WRONLY)
	writeAt(t, descriptor, []byte("header"), 0)
	file.hidesCallers.Store(true)
	file.setHook(func(*fuse.WriteIn) fuse.Status {
		queueing.signal()
		raise.wait(t, "raise of the cached size")
		return fuse.OK
	})
	appendRecord := func() error { return getError(unix.Pwritev2(descriptor, [][]byte{[]byte("new")}, 0, unix.RWF_APPEND)) }
	var queuedCall errgroup.Group
	queuedCall.Go(appendRecord)
	queueing.wait(t, "WRITE request")
	file.appendRemotely(t, "remote")
	require.NoError(t, unix.Fstat(descriptor, new(unix.Stat_t)))
	raise.signal()
	require.ErrorIs(t, queuedCall.Wait(), unix.ESTALE)
	require.NoError(t, appendRecord())
	file.requireContent(t, []byte("headerremotenew"))
}
