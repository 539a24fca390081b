package mapping

import (
	"context"
	"errors"
	"math"
	"strconv"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
)

// directoryFlag turns the node ID of a file into that of its directory. A file has the path
// "NODE_ID/BASE_NAME", because core dumps and profilers show the name of a backing file.
const directoryFlag = 1 << 62

// handler answers the requests of the private connection.
type handler struct {
	fuse.RawFileSystem
	server *Server
}

func (h *handler) Lookup(_ <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	// A second LOOKUP of a cached file could lower its size.
	out.EntryValid = math.MaxInt32
	if header.NodeId == fuse.FUSE_ROOT_ID {
		nodeID, err := strconv.ParseUint(name, 10, 64)
		if err != nil {
			return fuse.ENOENT
		}
		out.NodeId, out.Attr = nodeID|directoryFlag, describeDirectory(nodeID|directoryFlag)
		return fuse.OK
	}
	file := h.server.findNode(header.NodeId &^ directoryFlag)
	if file == nil {
		return fuse.ENOENT
	}
	out.NodeId, out.Attr = file.nodeID, describeFile(file)
	return fuse.OK
}

func (h *handler) GetAttr(_ <-chan struct{}, input *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	if input.NodeId == fuse.FUSE_ROOT_ID || input.NodeId&directoryFlag != 0 {
		out.Attr = describeDirectory(input.NodeId)
		return fuse.OK
	}
	file := h.server.findNode(input.NodeId)
	if file == nil {
		return fuse.ENOENT
	}
	if !file.isLoweringThread(input.Pid) {
		h.server.connection.InvalidateAttributes(file.nodeID)
	}
	out.Attr = describeFile(file)
	return fuse.OK
}

func describeDirectory(nodeID uint64) fuse.Attr {
	return fuse.Attr{Ino: nodeID, Mode: unix.S_IFDIR | 0o700, Nlink: 2}
}

func describeFile(file *mappedFile) fuse.Attr {
	return fuse.Attr{Ino: file.inode, Mode: unix.S_IFREG | 0o700, Nlink: 1, Size: uint64(file.getKernelSize())}
}

func (h *handler) Forget(nodeID, _ uint64) {
	if file := h.server.findNode(nodeID); file != nil {
		h.server.removeIfClosed(file)
	}
}

// Open follows the reply to an OPEN of the main inode, in the same thread.
func (h *handler) Open(_ <-chan struct{}, input *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	s := h.server
	file := s.findNode(input.NodeId)
	if file == nil || !file.retainIfOpen() {
		return fuse.ENOENT
	}
	backing := backingFile{file: file, handle: file.claimHandle(input.Pid, input.Flags)}
	if _, backing.isInspection = s.inspectingThreads.Load(input.Pid); backing.isInspection {
		out.OpenFlags = fuse.FOPEN_NOFLUSH
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastID++
	s.backingFiles[s.lastID] = backing
	out.Fh, out.OpenFlags = s.lastID, out.OpenFlags|fuse.FOPEN_KEEP_CACHE
	return fuse.OK
}

// Release does not wait, because it has one of the slots that writebacks need.
func (h *handler) Release(_ <-chan struct{}, input *fuse.ReleaseIn) {
	s, handleID := h.server, input.Fh
	s.tasks.StartTask(func() {
		backing := h.getBackingFile(handleID)
		if backing.handle != nil && backing.handle.getAccessMode() == unix.O_RDWR {
			backing.file.detectLostReads()
		}
		backing.file.waitUntilPublished()
		ctx, cancel := s.config.NewContext(0)
		defer cancel()
		if ctx.Err() != nil {
			return // Server.Close has a context in which the locks can be released.
		}
		s.mutex.Lock()
		delete(s.backingFiles, handleID)
		s.mutex.Unlock()
		backing.close(ctx)
	})
}

func (h *handler) getBackingFile(handleID uint64) backingFile {
	h.server.mutex.RLock()
	defer h.server.mutex.RUnlock()
	return h.server.backingFiles[handleID]
}

func (h *handler) Read(_ <-chan struct{}, input *fuse.ReadIn, destination []byte) (fuse.ReadResult, fuse.Status) {
	backing := h.getBackingFile(input.Fh)
	if backing.isInspection {
		return nil, fuse.EIO
	}
	h.server.readCount.Add(1)
	ctx, cancel := h.server.config.NewReadContext(input.Pid)
	defer cancel()
	if err := backing.readPages(ctx, destination, int64(input.Offset)); err != nil {
		return nil, h.getStatus(&input.InHeader, err)
	}
	return fuse.ReadResultData(destination), fuse.OK
}

// Write gets only writebacks. The handles report a failure, because the kernel would tell only msync.
func (h *handler) Write(_ <-chan struct{}, input *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	waitUntilAnswerable := h.getBackingFile(input.Fh).file.writePages(h.server.config.GetCredentials(input), data, int64(input.Offset))
	if h.server.connection.MarkWriteQueued(&input.InHeader); input.WriteFlags&fusedev.WriteFlagAnswered == 0 {
		waitUntilAnswerable()
	}
	return uint32(len(data)), fuse.OK
}

// Fsync serves msync, which has written back its pages.
func (h *handler) Fsync(_ <-chan struct{}, input *fuse.FsyncIn) fuse.Status {
	backing := h.getBackingFile(input.Fh)
	backing.file.waitUntilPublished()
	return h.getStatus(&input.InHeader, backing.file.reportFailure(backing.handle, AtSync))
}

func (h *handler) getStatus(header *fuse.InHeader, err error) fuse.Status {
	switch {
	case err == nil:
		return fuse.OK
	case fs.GetErrno(err) == unix.ENOSPC:
		return fuse.Status(unix.ENOSPC)
	case !errors.Is(err, errBeyondEnd) && !errors.Is(err, context.Canceled):
		h.server.config.Logger.Warn("request of a mapping failed", "operation", fusedev.GetOperationName(header.Opcode), "thread_id", header.Pid, "error", err)
	}
	return fuse.EIO
}
