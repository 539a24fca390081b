package snapshotdir

// Every change of a snapshot gives EROFS. WRITE and FALLOCATE need a handle that Open refuses.

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/nereidfs/nereid/internal/fs"
)

func (s *Server) SetAttr(cancel <-chan struct{}, input *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	if !s.isLive(input.NodeId) {
		return fuse.EROFS
	}
	return s.live.SetAttr(cancel, input, out)
}

func (s *Server) Mknod(cancel <-chan struct{}, input *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	if !s.isLive(input.NodeId) {
		return fuse.EROFS
	}
	return s.live.Mknod(cancel, input, name, out)
}

func (s *Server) Mkdir(cancel <-chan struct{}, input *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	if !s.isLive(input.NodeId) {
		return fuse.EROFS
	}
	return s.live.Mkdir(cancel, input, name, out)
}

func (s *Server) Symlink(cancel <-chan struct{}, header *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	if !s.isLive(header.NodeId) {
		return fuse.EROFS
	}
	return s.live.Symlink(cancel, header, target, name, out)
}

func (s *Server) Create(cancel <-chan struct{}, input *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	if !s.isLive(input.NodeId) {
		return fuse.EROFS
	}
	return s.live.Create(cancel, input, name, out)
}

func (s *Server) Tmpfile(cancel <-chan struct{}, input *fuse.CreateIn, out *fuse.CreateOut) fuse.Status {
	if !s.isLive(input.NodeId) {
		return fuse.EROFS
	}
	return s.live.Tmpfile(cancel, input, out)
}

func (s *Server) Unlink(cancel <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	if !s.isLive(header.NodeId) {
		return fuse.EROFS
	}
	return s.live.Unlink(cancel, header, name)
}

func (s *Server) SetXAttr(cancel <-chan struct{}, input *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	if !s.isLive(input.NodeId) {
		return fuse.EROFS
	}
	return s.live.SetXAttr(cancel, input, name, value)
}

func (s *Server) RemoveXAttr(cancel <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	if !s.isLive(header.NodeId) {
		return fuse.EROFS
	}
	return s.live.RemoveXAttr(cancel, header, name)
}

// Link gives EXDEV for a live name of a snapshot's file, after which programs copy it.
func (s *Server) Link(cancel <-chan struct{}, input *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	switch {
	case !s.isLive(input.NodeId):
		return fuse.EROFS
	case !s.isLive(input.Oldnodeid):
		return fuse.EXDEV
	default:
		return s.live.Link(cancel, input, name, out)
	}
}

func (s *Server) Rmdir(cancel <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	if !s.isLive(header.NodeId) {
		return fuse.EROFS
	}
	return s.convertRemovalStatus(nodeName{header.NodeId, name}, s.live.Rmdir(cancel, header, name))
}

func (s *Server) Rename(cancel <-chan struct{}, input *fuse.RenameIn, oldName, newName string) fuse.Status {
	if !s.isLive(input.NodeId) || !s.isLive(input.Newdir) {
		return fuse.EROFS
	}
	return s.convertRemovalStatus(nodeName{input.NodeId, oldName}, s.live.Rename(cancel, input, oldName, newName))
}

// convertRemovalStatus gives EROFS if the live directory lacks the removed name because the name is its index.
func (s *Server) convertRemovalStatus(removed nodeName, status fuse.Status) fuse.Status {
	if status == fuse.ENOENT && removed.name == fs.SnapshotDirectoryName && s.nodes.findChild(removed) != nil {
		return fuse.EROFS
	}
	return status
}
