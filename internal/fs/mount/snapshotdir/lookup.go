package snapshotdir

import (
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/nereidfs/nereid/internal/fs"
)

func (s *Server) Lookup(cancel <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if !s.isLive(header.NodeId) {
		return s.serveNode(header, func(ctx context.Context, parent *node) error {
			if parent.isIndex() {
				return s.lookUpVersion(ctx, s.live.GetCredentials(header, false), parent, name, out)
			}
			return s.lookUpInner(ctx, parent, name, out)
		})
	}
	status := s.live.Lookup(cancel, header, name, out)
	if name != fs.SnapshotDirectoryName || status != fuse.ENOENT {
		return status
	}
	return s.live.ServeRequest(header, func(ctx context.Context) error { return s.lookUpIndex(ctx, header.NodeId, out) })
}

func (s *Server) Forget(nodeID, lookupCount uint64) {
	if s.isLive(nodeID) {
		s.live.Forget(nodeID, lookupCount)
	} else {
		s.nodes.removeReferences(nodeID, lookupCount)
	}
}

func (s *Server) lookUpIndex(ctx context.Context, parentID uint64, out *fuse.EntryOut) error {
	directory := s.live.FindInode(parentID)
	versions, err := s.listVersions(ctx, directory, 1)
	if err != nil {
		return err
	}
	if len(versions) == 0 {
		return syscall.ENOENT
	}
	creationTime := versions[0].CreationTime
	s.fillEntry(out, &node{name: nodeName{parentID, fs.SnapshotDirectoryName}, attributes: &fs.Attributes{
		// A link count of 1 tells find(1) that the number of subdirectories is unknown.
		Inode: directory, Mode: syscall.S_IFDIR | 0o555, LinkCount: 1,
		AccessTime: creationTime, ModifyTime: creationTime, ChangeTime: creationTime, BirthTime: creationTime,
	}})
	return nil
}

// listVersions returns at most maxCount snapshots that contain directory, the newest first.
// It includes the snapshots that are damaged, so that their lookup reports the damage.
func (s *Server) listVersions(ctx context.Context, directory uint64, maxCount int) (versions []*fs.Snapshot, _ error) {
	snapshots, err := s.config.FileSystem.ListSnapshots(ctx)
	for _, snapshot := range slices.Backward(snapshots) {
		_, err := snapshot.GetAttributes(ctx, directory)
		if errno := fs.GetErrno(err); errno == syscall.ENOENT || errno == syscall.ESTALE {
			continue
		} else if err != nil && !errors.Is(err, fs.ErrSnapshotDamaged) {
			return nil, err
		}
		if versions = append(versions, snapshot); len(versions) == maxCount {
			break
		}
	}
	return versions, err
}

func (s *Server) lookUpVersion(ctx context.Context, credentials fs.Credentials, index *node, name string, out *fuse.EntryOut) error {
	version, err := s.findVersion(ctx, index, name)
	if err != nil {
		return err
	}
	if err := credentials.CheckAccess(fs.MayExecute, version.ancestors...); err != nil {
		return err
	}
	s.fillEntry(out, version)
	return nil
}

// findVersion confirms a known version at the range of its directory, so that the catalog does not serve every path of every mount.
func (s *Server) findVersion(ctx context.Context, index *node, name string) (version *node, err error) {
	if version = s.nodes.findChild(nodeName{index.id, name}); version != nil {
		if err := version.checkSnapshot(ctx); fs.GetErrno(err) != syscall.ESTALE {
			return version, err
		}
	}
	version = &node{name: nodeName{index.id, name}}
	if version.snapshot, err = s.config.FileSystem.OpenSnapshot(ctx, name); err != nil {
		return nil, err
	}
	if version.attributes, err = version.snapshot.GetAttributes(ctx, index.attributes.Inode); err != nil {
		return nil, err
	}
	version.ancestors, err = version.snapshot.ListAncestors(ctx, version.attributes)
	return version, err
}

func (s *Server) lookUpInner(ctx context.Context, parent *node, name string, out *fuse.EntryOut) error {
	attributes, err := parent.snapshot.ResolvePath(ctx, fs.Credentials{}, parent.attributes.Inode, name, false)
	if err == nil {
		s.fillEntry(out, &node{name: nodeName{parent.id, name}, snapshot: parent.snapshot, attributes: attributes})
		out.SetEntryTimeout(cacheTimeout)
	}
	return err
}

// fillEntry gives the kernel a reference to found.
func (s *Server) fillEntry(out *fuse.EntryOut, found *node) {
	found = s.nodes.addReference(found)
	out.NodeId = found.id
	out.Attr, _ = s.encodeAttributes(found)
	out.SetAttrTimeout(s.getAttributeTimeout(found))
}
