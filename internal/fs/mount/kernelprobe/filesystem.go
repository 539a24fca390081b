package kernelprobe

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount/caller"
	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
)

const (
	fileName    = "file"
	fileNodeID  = 2
	writtenData = "the buffer of a blocked caller"
	raisedSize  = 4 << 20
)

// fileSystem has one file, and records what the kernel requests of it.
type fileSystem struct {
	fuse.RawFileSystem
	connection *fusedev.Connection
	inspector  *caller.Inspector

	failsLookups atomic.Bool

	inspectionError atomic.Pointer[error]
	lastReadLength  atomic.Uint32
	lastChangeFlags atomic.Uint32
}

func newFileSystem(connection *fusedev.Connection, inspector *caller.Inspector) *fileSystem {
	return &fileSystem{RawFileSystem: fuse.NewDefaultRawFileSystem(), connection: connection, inspector: inspector}
}

func (f *fileSystem) getAttributes(nodeID uint64) fuse.Attr {
	owner := fuse.Owner{Uid: uint32(os.Geteuid()), Gid: uint32(os.Getegid())}
	if nodeID == fuse.FUSE_ROOT_ID {
		return fuse.Attr{Ino: nodeID, Owner: owner, Mode: unix.S_IFDIR | 0o700, Nlink: 2}
	}
	return fuse.Attr{Ino: nodeID, Owner: owner, Mode: unix.S_IFREG | 0o600, Nlink: 1}
}

func (f *fileSystem) Lookup(_ <-chan struct{}, _ *fuse.InHeader, _ string, out *fuse.EntryOut) fuse.Status {
	if f.failsLookups.Load() {
		return fuse.EIO
	}
	out.NodeId, out.Attr = fileNodeID, f.getAttributes(fileNodeID)
	return fuse.OK
}

func (f *fileSystem) GetAttr(_ <-chan struct{}, input *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	out.Attr = f.getAttributes(input.NodeId)
	return fuse.OK
}

func (f *fileSystem) SetAttr(_ <-chan struct{}, input *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	f.lastChangeFlags.Store(input.Valid)
	out.Attr = f.getAttributes(input.NodeId)
	return fuse.OK
}

func (f *fileSystem) Open(_ <-chan struct{}, _ *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	out.OpenFlags = fuse.FOPEN_DIRECT_IO
	return fuse.OK
}

func (f *fileSystem) Read(_ <-chan struct{}, input *fuse.ReadIn, destination []byte) (fuse.ReadResult, fuse.Status) {
	f.lastReadLength.Store(input.Size)
	return fuse.ReadResultData(destination[:1]), fuse.OK
}

func (f *fileSystem) Write(_ <-chan struct{}, input *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	// The first byte stands for the first request of a longer call.
	request := caller.Request{ThreadID: input.Pid, Device: f.connection.GetDevice(), Inode: fileNodeID, Length: 1, IsWrite: true, Data: data[:1]}
	f.inspectionError.Store(new(f.recoverWrite(request)))
	return uint32(len(data)), fuse.OK
}

func (f *fileSystem) recoverWrite(request caller.Request) error {
	call, err := f.inspector.FindSystemCall(request)
	if err != nil {
		return err
	}
	recoveredData := make([]byte, call.Length)
	if _, err := call.ReadAt(recoveredData, 0); err != nil {
		return err
	}
	if string(recoveredData) != writtenData {
		return fmt.Errorf("recovered %q from a write of %q", recoveredData, writtenData)
	}
	if isInProgress, err := f.inspector.IsInProgress(&call); !isInProgress {
		return errors.Join(errors.New("a blocked write is not shown as in progress"), err)
	}
	return nil
}

// Fsync raises the cached size, which the prober cannot do from its isolated thread.
func (f *fileSystem) Fsync(_ <-chan struct{}, input *fuse.FsyncIn) fuse.Status {
	f.connection.RaiseSize(input.NodeId, raisedSize)
	return fuse.OK
}
