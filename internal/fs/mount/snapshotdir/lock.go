package snapshotdir

// An exclusive lock is refused, so a shared one never conflicts, and needs no record.

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

func (s *Server) GetLk(cancel <-chan struct{}, input *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	if s.isLive(input.NodeId) {
		return s.live.GetLk(cancel, input, out)
	}
	out.Lk = fuse.FileLock{Typ: unix.F_UNLCK}
	return fuse.OK
}

func (s *Server) SetLk(cancel <-chan struct{}, input *fuse.LkIn) fuse.Status {
	switch {
	case s.isLive(input.NodeId):
		return s.live.SetLk(cancel, input)
	case input.Lk.Typ == unix.F_WRLCK:
		return fuse.EROFS
	default:
		return fuse.OK
	}
}

func (s *Server) SetLkw(cancel <-chan struct{}, input *fuse.LkIn) fuse.Status {
	if s.isLive(input.NodeId) {
		return s.live.SetLkw(cancel, input)
	}
	return s.SetLk(cancel, input)
}
