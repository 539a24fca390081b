package mount

// Before a permission check the kernel sends GETATTR, and then checks its cached
// mode and owner, not the reply. It does not apply a reply to that cache if
// anything else updated the inode meanwhile, such as a write or an older reply.
// After a change on another mount, syncPermissions therefore corrects the cache
// before the reply is sent. See journal/kernel-permissions.md.

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
)

type permissions struct{ mode, userID, groupID uint32 }

// reportedPermissions are the permissions in one or more consecutive replies.
type reportedPermissions struct {
	permissions
	// isCached reports that the kernel has applied them, and will discard older replies.
	isCached atomic.Bool
}

// permissionState is what a node knows of the mode and the owner that the kernel caches for it.
type permissionState struct {
	// last is nil before the first reply.
	last atomic.Pointer[reportedPermissions]
	// These stay true once a change has come from anything but a chmod or chown of this node.
	hasChangedRemotely, hasOwnerChangedRemotely atomic.Bool
}

// recordReply must be called before a reply with attributes is sent. isLocalChange
// marks the reply to a chmod or chown, which the kernel always applies.
func (p *permissionState) recordReply(attributes *fs.Attributes, isLocalChange bool) {
	current, last := permissions{attributes.Mode, attributes.UserID, attributes.GroupID}, p.last.Load()
	if last != nil && last.permissions == current {
		return
	}
	reported := &reportedPermissions{permissions: current}
	if last == nil || isLocalChange {
		reported.isCached.Store(true)
	} else {
		p.hasChangedRemotely.Store(true)
		p.hasOwnerChangedRemotely.CompareAndSwap(false, last.userID != current.userID)
	}
	p.last.Store(reported)
}

// isOwnerCached reports whether a SETATTR request in progress was certainly checked against the owner userID.
func (p *permissionState) isOwnerCached(userID uint32) bool {
	last := p.last.Load()
	return last != nil && last.userID == userID && !p.hasOwnerChangedRemotely.Load()
}

// syncPermissions returns once the kernel caches the permissions that were last recorded for target, or later ones.
func (s *server) syncPermissions(ctx context.Context, header *fuse.InHeader, target *node) error {
	reported := target.permissions.last.Load()
	if reported.isCached.Load() || s.isOwnThread(header) {
		return nil
	}
	var timeoutError error
	s.getCache(target).callOwnMount(&ownCall{readsAttributes: true}, unix.O_PATH, func(descriptor int) error {
		for ; timeoutError == nil && !reported.isCached.Load(); timeoutError = ctx.Err() {
			// Whether or not its reply is applied, the first call outdates every older reply.
			current, currentError := getPermissions(descriptor, unix.AT_STATX_FORCE_SYNC)
			cached, cachedError := getPermissions(descriptor, unix.AT_STATX_DONT_SYNC)
			if err := errors.Join(currentError, cachedError); err != nil || cached == current {
				return err
			}
		}
		return nil
	})
	reported.isCached.CompareAndSwap(false, timeoutError == nil)
	return timeoutError
}

func getPermissions(descriptor, flags int) (permissions, error) {
	var status unix.Statx_t
	err := unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|flags, unix.STATX_TYPE|unix.STATX_MODE|unix.STATX_UID|unix.STATX_GID, &status)
	return permissions{uint32(status.Mode), status.Uid, status.Gid}, err
}

// openCreatedElsewhere opens inode for a CREATE request that has found its name taken, of which the kernel
// has checked only the directory. On ESTALE the kernel starts over, and then checks the file itself.
func (s *server) openCreatedElsewhere(ctx context.Context, input *fuse.CreateIn, parent *node, inode uint64) (*fs.File, *fs.Attributes, error) {
	if parent.permissions.last.Load().mode&unix.S_ISVTX != 0 {
		// fs.protected_regular may forbid the open.
		if attributes, err := s.fileSystem.GetAttributes(ctx, inode); err != nil {
			return nil, nil, err
		} else if attributes.UserID != input.Uid {
			return nil, nil, fs.ErrLookupRequired
		}
	}
	file, attributes, err := s.fileSystem.OpenFile(ctx, getUncheckedCredentials(&input.InHeader), inode, int(input.Flags))
	if errors.Is(err, syscall.EACCES) {
		err = fs.ErrLookupRequired
	}
	return file, attributes, err
}

// clearSetGroupIDBit precedes a change of the bytes through handle. See fs.File.ClearPrivilegeBits.
func clearSetGroupIDBit(ctx context.Context, header *fuse.InHeader, handle *fileHandle) error {
	if handle.node.permissions.last.Load().mode&(unix.S_ISGID|unix.S_IXGRP) != unix.S_ISGID {
		return nil
	}
	return handle.file.ClearPrivilegeBits(ctx, getCredentials(header))
}
