package mount

// This file connects package snapshotdir to the server.

import (
	"context"
	"fmt"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/snapshotdir"
)

// openSnapshotRoot returns nil for a mount of the live filesystem.
func openSnapshotRoot(ctx context.Context, config Config) (*snapshotdir.Root, error) {
	if config.SnapshotName == "" {
		return nil, nil
	}
	snapshot, err := config.FileSystem.OpenSnapshot(ctx, config.SnapshotName)
	if err != nil {
		return nil, err
	}
	attributes, err := snapshot.GetAttributes(ctx, fs.RootInode)
	if err != nil {
		return nil, fmt.Errorf("read the root directory: %w", err)
	}
	return &snapshotdir.Root{Snapshot: snapshot, Attributes: attributes}, nil
}

// addSnapshots returns the handler that serves the snapshots, and passes the other requests to s. root may be nil.
func (s *server) addSnapshots(root *snapshotdir.Root) fuse.RawFileSystem {
	snapshots := snapshotdir.NewServer(snapshotdir.Config{
		FileSystem: s.fileSystem, Connection: s.connection, Live: liveServer{s}, Root: root,
	})
	s.background.Go(func() { snapshots.RunSweeps(s.ctx) })
	return snapshots
}

// liveServer implements snapshotdir.LiveServer.
type liveServer struct{ *server }

func (s liveServer) ServeRequest(header *fuse.InHeader, handler func(context.Context) error) fuse.Status {
	if err := s.admitCaller(header); err != nil {
		return s.getStatus(header, err)
	}
	ctx := s.beginRequest(smallRequestLength)
	ctx.header = header
	defer s.endRequest(ctx, header)
	return s.getRequestStatus(ctx, handler(ctx))
}

func (s liveServer) IsGateThread(threadID uint32) bool { return s.gate.IsOwnThread(threadID) }

func (s liveServer) FindInode(nodeID uint64) uint64 {
	if target := s.findNode(nodeID); target != nil {
		return target.Inode
	}
	return 0
}

func (liveServer) GetCredentials(header *fuse.InHeader, isCheckedByKernel bool) fs.Credentials {
	return (&requestCaller{Caller: header.Caller, trustsKernel: isCheckedByKernel}).getCredentials()
}

func (liveServer) EncodeAttributes(attributes *fs.Attributes) (basic fuse.Attr, _ fuse.Statx) {
	encodeStat(&basic, attributes.IsRegular(), attributes)
	return basic, encodeStatx(&basic, attributes)
}

func (s liveServer) CopyFromSnapshot(input *fuse.CopyFileRangeIn, source *fs.SnapshotReader, length int64) (uint32, fuse.Status) {
	return s.serveCopy(input, func(ctx context.Context, destination *fs.File, maxLength int64) (int64, error) {
		return destination.CopySnapshotRange(ctx, getCredentials(&input.InHeader), source, int64(input.OffIn), int64(input.OffOut), min(length, maxLength))
	})
}
