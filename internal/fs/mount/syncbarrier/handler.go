package syncbarrier

import (
	"os"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// The IDs of live nodes count from 1, and those of snapshots have the highest bit.
const (
	barrierNodeID = 1<<62 + iota
	errorNodeID
)

// handler serves the hidden files, and passes the other requests on.
type handler struct {
	fuse.RawFileSystem
	// nodeIDs has the random names with which the mount looks the files up, once.
	nodeIDs map[string]uint64
	files   map[uint64]*hiddenFile
	// syncStores serves the writeback of barrierNodeID.
	syncStores func()
}

func describeFile(nodeID uint64) fuse.Attr {
	return fuse.Attr{Ino: nodeID, Mode: unix.S_IFREG | 0o600, Nlink: 1, Size: uint64(fileLength), Owner: fuse.Owner{Uid: uint32(os.Geteuid())}}
}

func (h *handler) Lookup(cancel <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	nodeID, isHidden := h.nodeIDs[name]
	if !isHidden {
		return h.RawFileSystem.Lookup(cancel, header, name, out)
	}
	out.NodeId, out.Attr = nodeID, describeFile(nodeID)
	return fuse.OK
}

func (h *handler) Forget(nodeID, lookupCount uint64) {
	if h.files[nodeID] == nil {
		h.RawFileSystem.Forget(nodeID, lookupCount)
	}
}

func (h *handler) GetAttr(cancel <-chan struct{}, input *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	if h.files[input.NodeId] == nil {
		return h.RawFileSystem.GetAttr(cancel, input, out)
	}
	out.Attr = describeFile(input.NodeId)
	return fuse.OK
}

func (h *handler) GetXAttr(cancel <-chan struct{}, header *fuse.InHeader, name string, destination []byte) (uint32, fuse.Status) {
	if h.files[header.NodeId] == nil {
		return h.RawFileSystem.GetXAttr(cancel, header, name, destination)
	}
	return 0, fuse.ENODATA
}

// SetAttr gets the writebacks of the hidden inodes.
func (h *handler) SetAttr(cancel <-chan struct{}, input *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	switch file := h.files[input.NodeId]; {
	case file == nil:
		return h.RawFileSystem.SetAttr(cancel, input, out)
	case input.NodeId == barrierNodeID:
		h.syncStores()
	case input.Pid != 0 && input.Pid == file.failingThreadID.Load():
		file.hasFailedWriteback.Store(true)
		return fuse.EIO
	}
	out.Attr = describeFile(input.NodeId)
	return fuse.OK
}

func (h *handler) Open(cancel <-chan struct{}, input *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if h.files[input.NodeId] == nil {
		return h.RawFileSystem.Open(cancel, input, out)
	}
	if out.OpenFlags = fuse.FOPEN_KEEP_CACHE; input.Flags&unix.O_ACCMODE != unix.O_RDWR {
		out.OpenFlags |= fuse.FOPEN_NOFLUSH
	}
	return fuse.OK
}

func (h *handler) Read(cancel <-chan struct{}, input *fuse.ReadIn, destination []byte) (fuse.ReadResult, fuse.Status) {
	file := h.files[input.NodeId]
	if file == nil {
		return h.RawFileSystem.Read(cancel, input, destination)
	}
	file.delayReply()
	clear(destination)
	return fuse.ReadResultData(destination), fuse.OK
}

func (h *handler) Write(cancel <-chan struct{}, input *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	file := h.files[input.NodeId]
	if file == nil {
		return h.RawFileSystem.Write(cancel, input, data)
	}
	file.delayReply()
	return uint32(len(data)), fuse.OK
}

func (h *handler) Fallocate(cancel <-chan struct{}, input *fuse.FallocateIn) fuse.Status {
	if h.files[input.NodeId] == nil {
		return h.RawFileSystem.Fallocate(cancel, input)
	}
	return fuse.OK
}

func (h *handler) Flush(cancel <-chan struct{}, input *fuse.FlushIn) fuse.Status {
	if h.files[input.NodeId] == nil {
		return h.RawFileSystem.Flush(cancel, input)
	}
	return fuse.OK
}

func (h *handler) Release(cancel <-chan struct{}, input *fuse.ReleaseIn) {
	if h.files[input.NodeId] == nil {
		h.RawFileSystem.Release(cancel, input)
	}
}
