package snapshotdir

import (
	"context"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
)

// cacheTimeout is how long the kernel may use attributes and inner entries of a snapshot that has been deleted.
const cacheTimeout = time.Second

// Config connects a Server to its mount.
type Config struct {
	FileSystem *fs.FileSystem
	Connection *fusedev.Connection
	Live       LiveServer
	// Root, if not nil, replaces the live root directory.
	Root *Root
	// EnforcesACLs reports that the kernel evaluates ACLs.
	EnforcesACLs bool
}

// Root is the root directory of a snapshot.
type Root struct {
	Snapshot   *fs.Snapshot
	Attributes *fs.Attributes
}

// LiveServer serves every request that concerns no snapshot.
type LiveServer interface {
	fuse.RawFileSystem
	// ServeRequest admits the caller of header, runs handler with a timeout, and converts its error.
	ServeRequest(header *fuse.InHeader, handler func(context.Context) error) fuse.Status
	// IsGateThread reports a caller whose requests must succeed without waiting.
	IsGateThread(threadID uint32) bool
	// FindInode returns the inode of a live node, or 0.
	FindInode(nodeID uint64) uint64
	// GetCredentials returns the caller of header, for a check that the kernel has made or not.
	GetCredentials(header *fuse.InHeader, isCheckedByKernel bool) fs.Credentials
	// CheckUnenforcedACL fails a GETATTR after which a kernel that ignores ACLs could permit too much.
	CheckUnenforcedACL(header *fuse.InHeader, attributes *fs.Attributes) error
	EncodeAttributes(attributes *fs.Attributes) (fuse.Attr, fuse.Statx)
	// DeliverRead precedes the reply data to the direct read input of the file whose st_ino is inodeNumber.
	DeliverRead(input *fuse.ReadIn, inodeNumber uint64, data []byte) error
	// CopyFromSnapshot serves input, whose destination is live, with length bytes of source.
	CopyFromSnapshot(input *fuse.CopyFileRangeIn, source *fs.SnapshotReader, length int64) (uint32, fuse.Status)
}

// Server implements fuse.RawFileSystem.
type Server struct {
	fuse.RawFileSystem
	config Config
	live   LiveServer
	nodes  *nodeTable
	// handles maps the ID of each handle to its *fileHandle or *directoryHandle.
	handles      sync.Map
	lastHandleID atomic.Uint64
}

// NewServer returns a Server, whose RunSweeps the caller starts.
func NewServer(config Config) *Server {
	return &Server{RawFileSystem: config.Live, config: config, live: config.Live, nodes: newNodeTable(config.Root)}
}

func (s *Server) isLive(nodeID uint64) bool { return nodeID&nodeIDFlag == 0 && s.config.Root == nil }

// serveNode runs a request on the node that header names.
func (s *Server) serveNode(header *fuse.InHeader, handler func(context.Context, *node) error) fuse.Status {
	return s.live.ServeRequest(header, func(ctx context.Context) error {
		target := s.nodes.findNode(header.NodeId)
		if target == nil {
			return syscall.ESTALE
		}
		return handler(ctx, target)
	})
}

func (s *Server) addHandle(handle any) uint64 {
	handleID := s.lastHandleID.Add(1)
	s.handles.Store(handleID, handle)
	return handleID
}

// serveHandle runs a request on an open file or directory.
func serveHandle[Handle any](s *Server, header *fuse.InHeader, handleID uint64, handler func(context.Context, *Handle) error) fuse.Status {
	handle := findHandle[Handle](s, handleID)
	if handle == nil {
		return fuse.EBADF
	}
	return s.live.ServeRequest(header, func(ctx context.Context) error { return handler(ctx, handle) })
}

// findHandle returns nil unless handleID names a Handle.
func findHandle[Handle any](s *Server, handleID uint64) *Handle {
	stored, _ := s.handles.Load(handleID)
	handle, _ := stored.(*Handle)
	return handle
}

func (s *Server) StatFs(cancel <-chan struct{}, header *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	if !s.isLive(header.NodeId) {
		header.NodeId = fuse.FUSE_ROOT_ID // No quota counts the files of a snapshot.
	}
	return s.live.StatFs(cancel, header, out)
}
