package mount

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount/caller"
	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
)

const (
	selfTestNodeID = 2
	// selfTestWriteLength needs two requests.
	selfTestWriteLength = maxRequestLength + 8192
	// The kernel caches at most selfTestWriteLength bytes as the size, is then told
	// selfTestReportedSize, while a truncation to selfTestTruncatedSize is outstanding.
	selfTestReportedSize  = 2 * selfTestWriteLength
	selfTestTruncatedSize = 3 * selfTestWriteLength
	selfTestRaisedSize    = 4 * selfTestWriteLength
)

// kernelBehavior holds the differences between kernels to which the mount adapts.
type kernelBehavior struct {
	// clampsSize reports that stat returns at most the cached size while a
	// truncate or fallocate that grows the file is outstanding.
	clampsSize bool
	// mapsDirectFiles reports that a file with direct I/O can have a shared mapping. See bufferedread.go.
	mapsDirectFiles bool
	// detachesOnLookupError reports that a failed lookup detaches a cached name. See revalidate.go.
	detachesOnLookupError bool
}

// selfTestResult describes the running kernel.
type selfTestResult struct {
	kernelBehavior
	// inspectionError is nil if a split write was recovered from its caller.
	inspectionError error
	// canRaiseSize reports that connection.raiseSize works.
	canRaiseSize bool
}

// selfTest is a filesystem of one file, mounted briefly on a temporary directory.
type selfTest struct {
	fuse.RawFileSystem
	connection *connection
	inspector  *caller.Inspector
	path       string
	data       []byte

	// mutex orders the requests, which the kernel already serializes, for the Go memory model.
	mutex sync.Mutex
	// call is set by the first WRITE request.
	call   *caller.Call
	result selfTestResult
	// reportedSize is the size in replies.
	reportedSize atomic.Uint64
	failsLookups atomic.Bool
}

func runSelfTest(logger *slog.Logger) (selfTestResult, error) {
	directory, err := os.MkdirTemp("", "nereid-self-test-")
	if err != nil {
		return selfTestResult{}, fmt.Errorf("create a directory for the self-test: %w", err)
	}
	defer os.Remove(directory)
	connection, err := openConnection(directory, fusedev.FilesystemSubtype+"-self-test", fusedev.Flags{}, logger)
	if err != nil {
		return selfTestResult{}, err
	}
	test := &selfTest{
		RawFileSystem: fuse.NewDefaultRawFileSystem(),
		connection:    connection,
		inspector:     caller.NewInspector(),
		path:          filepath.Join(directory, "file"),
		data:          make([]byte, selfTestWriteLength),
	}
	_, _ = rand.Read(test.data)
	var serving sync.WaitGroup
	serving.Go(func() { connection.serve(test, func() {}, test.inspector.Close) })
	callError := connection.runIsolated(test.makeCalls)
	if err := connection.Unmount(); err != nil {
		return selfTestResult{}, errors.Join(callError, err)
	}
	serving.Wait()
	if callError != nil {
		return selfTestResult{}, fmt.Errorf("self-test: %w", callError)
	}
	return test.result, nil
}

func (t *selfTest) makeCalls() error {
	descriptor, err := unix.Open(t.path, unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	if _, err := unix.Write(descriptor, t.data); err != nil {
		return err
	}
	if err := unix.Ftruncate(descriptor, selfTestTruncatedSize); err != nil {
		return err
	}
	if err := unix.Fsync(descriptor); err != nil {
		return err
	}
	var status unix.Statx_t
	err = unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &status)
	mapsDirectFiles := canMapShared(descriptor)
	detachesOnLookupError, lookupError := t.probeLookupError(descriptor)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.result.canRaiseSize = status.Size == selfTestRaisedSize
	t.result.mapsDirectFiles, t.result.detachesOnLookupError = mapsDirectFiles, detachesOnLookupError
	return errors.Join(err, lookupError)
}

func canMapShared(descriptor int) bool {
	mapping, err := unix.Mmap(descriptor, 0, 1, unix.PROT_READ, unix.MAP_SHARED)
	return err == nil && unix.Munmap(mapping) == nil
}

// probeLookupError reports whether a failed lookup detaches the name of descriptor.
func (t *selfTest) probeLookupError(descriptor int) (isDetached bool, err error) {
	t.failsLookups.Store(true)
	_ = unix.Access(t.path, unix.F_OK)
	path, err := os.Readlink(fmt.Sprintf("/proc/thread-self/fd/%d", descriptor))
	return strings.HasSuffix(path, " (deleted)"), err
}

func (t *selfTest) getAttributes(nodeID uint64) fuse.Attr {
	owner := fuse.Owner{Uid: uint32(os.Geteuid()), Gid: uint32(os.Getegid())}
	if nodeID == fuse.FUSE_ROOT_ID {
		return fuse.Attr{Ino: nodeID, Owner: owner, Mode: unix.S_IFDIR | 0o700, Nlink: 2}
	}
	return fuse.Attr{Ino: nodeID, Owner: owner, Mode: unix.S_IFREG | 0o600, Nlink: 1, Size: t.reportedSize.Load()}
}

func (t *selfTest) Lookup(_ <-chan struct{}, _ *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if t.failsLookups.Load() {
		return fuse.EIO
	}
	if name != filepath.Base(t.path) {
		return fuse.ENOENT
	}
	out.NodeId, out.Attr = selfTestNodeID, t.getAttributes(selfTestNodeID)
	return fuse.OK
}

func (t *selfTest) GetAttr(_ <-chan struct{}, input *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	out.Attr = t.getAttributes(input.NodeId)
	return fuse.OK
}

func (t *selfTest) Open(_ <-chan struct{}, _ *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	out.OpenFlags = fuse.FOPEN_DIRECT_IO
	return fuse.OK
}

func (t *selfTest) Write(_ <-chan struct{}, input *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.result.inspectionError == nil {
		t.result.inspectionError = t.inspectWrite(input, data)
	}
	return uint32(len(data)), fuse.OK
}

func (t *selfTest) inspectWrite(input *fuse.WriteIn, data []byte) error {
	if t.call != nil {
		if isInProgress, err := t.inspector.IsInProgress(t.call); !isInProgress {
			return errors.Join(errors.New("the second request of a write was not recognized"), err)
		}
		return nil
	}
	call, err := t.inspector.FindCall(caller.Request{
		ThreadID: input.Pid, Device: t.connection.device, Inode: selfTestNodeID, Length: len(data), IsWrite: true, Data: data,
	})
	if err != nil {
		return err
	}
	t.call = &call
	recoveredData := make([]byte, call.Length)
	if _, err := call.ReadAt(recoveredData, 0); err != nil {
		return err
	}
	if !bytes.Equal(recoveredData, t.data) {
		return fmt.Errorf("the %d bytes recovered from a write differ from its %d bytes", call.Length, len(t.data))
	}
	return nil
}

// SetAttr calls stat while the truncation is outstanding.
func (t *selfTest) SetAttr(_ <-chan struct{}, input *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	t.reportedSize.Store(selfTestReportedSize)
	var status unix.Stat_t
	err := t.connection.runIsolated(func() error { return unix.Stat(t.path, &status) })
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.result.clampsSize = status.Size != selfTestReportedSize
	out.Attr = t.getAttributes(input.NodeId)
	if err != nil {
		return fuse.EIO
	}
	return fuse.OK
}

// Fsync raises the cached size, which makeCalls cannot do from its isolated thread.
func (t *selfTest) Fsync(_ <-chan struct{}, input *fuse.FsyncIn) fuse.Status {
	t.connection.raiseSize(input.NodeId, selfTestRaisedSize)
	return fuse.OK
}
