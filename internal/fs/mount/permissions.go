package mount

// Before a permission check the kernel sends GETATTR, and then checks its cached
// mode and owner, not the reply. It does not apply a reply to that cache if
// anything else updated the inode meanwhile, such as a write or an older reply.
// After a change on another mount, syncPermissions therefore corrects the cache
// before the reply is sent. See journal/design/kernel-permissions.md.

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/acl"
)

type permissions struct {
	mode, userID, groupID uint32
	acl                   acl.Extension
}

func makePermissions(attributes *fs.Attributes) permissions {
	return permissions{attributes.Mode, attributes.UserID, attributes.GroupID, attributes.ACLs.Access}
}

// The bits of findDifference beyond the bits of a mode.
const (
	aclDifference     = 1 << 29
	userIDDifference  = 1 << 30
	groupIDDifference = 1 << 31
)

// findDifference returns the bits of the mode that differ in other, and a further bit for each other field that does.
func (p permissions) findDifference(other permissions) uint32 {
	difference := p.mode ^ other.mode
	if p.userID != other.userID {
		difference |= userIDDifference
	}
	if p.groupID != other.groupID {
		difference |= groupIDDifference
	}
	if p.acl != other.acl {
		difference |= aclDifference
	}
	return difference
}

// reportedPermissions are the permissions in one or more consecutive replies.
type reportedPermissions struct {
	permissions
	// isCached reports that the kernel has applied them, and will discard older replies.
	isCached atomic.Bool
	// isPresumed reports that the mount has set isCached without seeing the kernel's cache.
	isPresumed atomic.Bool
}

// permissionState is what a node knows of the mode and the owner that the kernel caches for it.
type permissionState struct {
	// last is nil before the first reply.
	last atomic.Pointer[reportedPermissions]
	// hasChangedRemotely stays true once a change has come from anything but a chmod or chown of this node.
	hasChangedRemotely atomic.Bool
	// hasReportedACL stays true once the group bits of a reported mode have been the mask of an ACL.
	hasReportedACL atomic.Bool
	// uncheckedBits holds the differences of those changes since the last request that changed an entry of this directory.
	uncheckedBits atomic.Uint32
	// lastOwnerChange is nil unless the kernel may have checked the next SETATTR against the owner before that change.
	lastOwnerChange atomic.Pointer[reportedPermissions]
}

// recordReply must be called before a reply with attributes is sent. isLocalChange
// marks the reply to a chmod or chown, which the kernel always applies.
func (p *permissionState) recordReply(attributes *fs.Attributes, isLocalChange bool) {
	current, last := makePermissions(attributes), p.last.Load()
	if last != nil && last.permissions == current {
		return
	}
	p.hasReportedACL.CompareAndSwap(false, current.acl != "")
	reported := &reportedPermissions{permissions: current}
	if last == nil || isLocalChange {
		reported.isCached.Store(true)
	} else {
		p.hasChangedRemotely.Store(true)
		p.uncheckedBits.Or(last.findDifference(current))
		if last.userID != current.userID {
			p.lastOwnerChange.Store(reported)
		}
	}
	p.last.Store(reported)
}

// confirmOwner precedes the reply to a SETATTR, whose caller holds the inode lock that the check
// of the next one needs. It reports whether that check has become certain to use the last owner.
func (p *permissionState) confirmOwner() bool {
	change, last := p.lastOwnerChange.Load(), p.last.Load()
	isConfirmed := change != nil && last.userID == change.userID && last.isCached.Load() && !last.isPresumed.Load()
	return isConfirmed && p.lastOwnerChange.CompareAndSwap(change, nil)
}

// preparePermissionCheck precedes the reply to a GETATTR with attributes.
func (s *server) preparePermissionCheck(ctx context.Context, header *fuse.InHeader, target *node, attributes *fs.Attributes) error {
	if err := s.checkUnenforcedACL(header, attributes); err != nil {
		return err
	}
	if err := s.checkWriteAccess(header, attributes); err != nil {
		return err
	}
	if err := s.decideAccessCheck(header, attributes); err != nil {
		return err
	}
	return s.syncPermissions(ctx, header, target)
}

// syncPermissions returns once the kernel caches the permissions that were last recorded for target, or later ones.
func (s *server) syncPermissions(ctx context.Context, header *fuse.InHeader, target *node) error {
	// A granted entry would bypass repeatSearchCheck.
	if s.mayCacheMask(target) {
		if err := s.resolver.WaitForGrants(ctx, target.Node); err != nil {
			return err
		}
	}
	reported := target.permissions.last.Load()
	if reported.isCached.Load() || s.isOwnThread(header) {
		return nil
	}
	var timeoutError error
	isVerified := s.callOwnMount(target, &ownCall{readsAttributes: true}, unix.O_PATH, func(descriptor int) error {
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
	reported.isPresumed.CompareAndSwap(false, !isVerified)
	reported.isCached.CompareAndSwap(false, timeoutError == nil)
	return timeoutError
}

func getPermissions(descriptor, flags int) (permissions, error) {
	var status unix.Statx_t
	err := unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|flags, unix.STATX_TYPE|unix.STATX_MODE|unix.STATX_UID|unix.STATX_GID, &status)
	return permissions{mode: uint32(status.Mode), userID: status.Uid, groupID: status.Gid}, err
}
