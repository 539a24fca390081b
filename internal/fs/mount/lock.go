package mount

import (
	"context"
	"errors"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

// errInterrupted reports that a signal ended the wait for a lock.
var errInterrupted = errors.New("interrupted by a signal")

func (s *server) GetLk(_ <-chan struct{}, input *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	return s.serveFile(&input.InHeader, input.Fh, func(ctx context.Context, handle *fileHandle) error {
		conflict, err := handle.file.FindConflictingLock(ctx, decodeLock(input))
		out.Lk = encodeConflict(conflict)
		return err
	})
}

func (s *server) SetLk(_ <-chan struct{}, input *fuse.LkIn) fuse.Status {
	return s.serveFile(&input.InHeader, input.Fh, func(ctx context.Context, handle *fileHandle) error {
		return s.setLock(ctx, input.Pid, handle, decodeLock(input), false)
	})
}

// SetLkw waits for a lock without a timeout, until a signal interrupts its caller.
func (s *server) SetLkw(interrupt <-chan struct{}, input *fuse.LkIn) fuse.Status {
	if input.Lk.Typ == unix.F_UNLCK {
		return s.SetLk(interrupt, input)
	}
	if err := s.admitCaller(&input.InHeader); err != nil {
		return s.getStatus(&input.InHeader, err)
	}
	handle := s.files.find(input.Fh)
	if handle == nil {
		return fuse.EBADF
	}
	ctx, cancel := context.WithCancelCause(s.ctx)
	defer cancel(nil)
	threadID := input.Pid
	go func() {
		select {
		case <-interrupt:
			if caller.IsBeingKilled(threadID) {
				cancel(errChangeAbandoned)
			}
			cancel(errInterrupted)
		case <-ctx.Done():
		}
	}()
	lock := decodeLock(input)
	lock.DetectsDeadlock = !lock.IsFlock && s.inspector.IsWaitingForProcessLock(input.Pid)
	err := s.setLock(ctx, input.Pid, handle, lock, true)
	if errors.Is(err, unix.EINTR) && ctx.Err() != nil || err != nil && errors.Is(context.Cause(ctx), errChangeAbandoned) {
		err = context.Cause(ctx)
	}
	return s.getStatus(&input.InHeader, err)
}

func decodeLock(input *fuse.LkIn) fs.Lock {
	lock := fs.Lock{
		Type:        fs.LockUnlock,
		IsFlock:     input.LkFlags&fuse.LK_FLOCK != 0,
		Owner:       input.Owner,
		FirstOffset: int64(input.Lk.Start),
		LastOffset:  int64(input.Lk.End),
		ProcessID:   input.Lk.Pid,
	}
	switch input.Lk.Typ {
	case unix.F_RDLCK:
		lock.Type = fs.LockRead
	case unix.F_WRLCK:
		lock.Type = fs.LockWrite
	}
	return lock
}

func encodeConflict(lock *fs.Lock) fuse.FileLock {
	if lock == nil {
		return fuse.FileLock{Typ: unix.F_UNLCK}
	}
	encoded := fuse.FileLock{Typ: unix.F_RDLCK, Start: uint64(lock.FirstOffset), End: uint64(lock.LastOffset), Pid: lock.ProcessID}
	if lock.Type == fs.LockWrite {
		encoded.Typ = unix.F_WRLCK
	}
	return encoded
}
