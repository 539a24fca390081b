package mount

// This file connects package snapshotdir to the server.

import (
	"context"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
	"github.com/nereidfs/nereid/internal/fs/mount/snapshotdir"
)

// addSnapshots returns the handler that serves the snapshots, and passes the other requests to liveHandler. root may be nil.
func (s *server) addSnapshots(liveHandler fuse.RawFileSystem, root *snapshotdir.Root) fuse.RawFileSystem {
	snapshots := snapshotdir.NewServer(snapshotdir.Config{
		FileSystem: s.fileSystem, Connection: s.connection, Live: liveServer{liveHandler, s}, Root: root, EnforcesACLs: s.enforcesACLs,
	})
	s.background.Go(func() { snapshots.RunSweeps(s.ctx) })
	return snapshots
}

// liveServer implements snapshotdir.LiveServer.
type liveServer struct {
	fuse.RawFileSystem
	server *server
}

func (l liveServer) ServeRequest(header *fuse.InHeader, handler func(context.Context) error) fuse.Status {
	if err := l.server.admitCaller(header); err != nil {
		return l.server.getStatus(header, err)
	}
	ctx := l.server.beginRequest(smallRequestLength)
	ctx.header = header
	defer l.server.endRequest(ctx, header)
	return l.server.getRequestStatus(ctx, handler(ctx))
}

func (l liveServer) IsGateThread(threadID uint32) bool { return l.server.gate.IsOwnThread(threadID) }

func (l liveServer) FindInode(nodeID uint64) uint64 {
	if target := l.server.findNode(nodeID); target != nil {
		return target.Inode
	}
	return 0
}

func (liveServer) GetCredentials(header *fuse.InHeader, isCheckedByKernel bool) fs.Credentials {
	return (&requestCaller{Caller: header.Caller, trustsKernel: isCheckedByKernel}).getCredentials()
}

func (l liveServer) CheckUnenforcedACL(header *fuse.InHeader, attributes *fs.Attributes) error {
	return l.server.checkUnenforcedACL(header, attributes)
}

func (liveServer) EncodeAttributes(attributes *fs.Attributes) (basic fuse.Attr, _ fuse.Statx) {
	encodeStat(&basic, attributes.IsRegular(), attributes)
	return basic, encodeStatx(&basic, attributes)
}

func (l liveServer) DeliverRead(input *fuse.ReadIn, inodeNumber uint64, data []byte) error {
	if !l.server.mayFillMapping() {
		return nil
	}
	return l.server.inspector.DeliverRead(caller.Request{
		ThreadID: input.Pid, Device: l.server.connection.GetDevice(), Inode: inodeNumber,
		Offset: int64(input.Offset), Length: int(input.Size), FileFlags: input.Flags,
	}, data)
}

func (l liveServer) CopyFromSnapshot(input *fuse.CopyFileRangeIn, source *fs.SnapshotReader, length int64) (uint32, fuse.Status) {
	return l.server.serveCopy(input, func(ctx context.Context, destination *fs.File, maxLength int64) (int64, error) {
		return destination.CopySnapshotRange(ctx, getCredentials(&input.InHeader), source, int64(input.OffIn), int64(input.OffOut), min(length, maxLength))
	})
}
