package mount

// With FUSE_POSIX_ACL, a permission check of anyone but the owner is a GETATTR and then a GETXATTR of the access ACL. The
// kernel uses the mode of the former only if the latter finds none. A mount negotiates that capability if the cluster has
// ACLs at its start. An earlier mount refuses the callers that an ACL limits. See journal/design/access-control-lists.md.

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/acl"
)

// aclSetting is what a mount that does not enforce ACLs knows of their later enabling.
type aclSetting struct {
	// disabledUntil is nil before the first read.
	disabledUntil atomic.Pointer[clock.Instant]
	// isReadStarted stays set once ACLs are enabled.
	isReadStarted atomic.Bool
}

// getACL serves the GETXATTR request of an ACL.
func (s *server) getACL(header *fuse.InHeader, name string, destination []byte) (uint32, fuse.Status) {
	if !s.enforcesACLs {
		return s.serveBytes(header, destination, func(_ context.Context, target *node) ([]byte, error) {
			// A copy must not drop an ACL silently. For other files, EOPNOTSUPP makes ls -l stop asking.
			if last := target.LastAttributes.Load(); last != nil && last.ACLs != (fs.ACLs{}) {
				return last.GetACL(name)
			}
			return nil, syscall.EOPNOTSUPP
		})
	}
	// The kernel would cache the reply, and use it for getxattr(2) and for the checks of other threads.
	s.connection.InvalidateAttributes(header.NodeId)
	if s.isOwnThread(header) || s.gate.IsOwnThread(header.Pid) {
		return 0, fuse.ENODATA // These threads must not wait, and their capabilities override an ACL.
	}
	return s.serveBytes(header, destination, func(ctx context.Context, target *node) ([]byte, error) { return s.readACL(ctx, header, target, name) })
}

func (s *server) readACL(ctx context.Context, header *fuse.InHeader, target *node, name string) ([]byte, error) {
	attributes, err := s.fileSystem.RefreshPermissions(ctx, &fs.Attributes{Inode: target.Inode})
	if last := target.LastAttributes.Load(); errors.Is(err, syscall.ESTALE) && last != nil && last.IsDirectory() {
		attributes, err = last, nil // Calls in a reclaimed working directory must get as far as ENOENT.
	}
	if err != nil {
		return nil, err
	}
	// Since the GETATTR of a permission check, the ACL may have been removed. The group bits of that mode are then a former mask.
	mayHaveFormerMask := name == acl.AccessName && attributes.ACLs.Access == "" && target.permissions.hasReportedACL.Load() && !s.inspector.IsReadingACL(header.Pid)
	value, err := attributes.GetACL(name)
	if mayHaveFormerMask {
		value, err = []byte(attributes.ACLs.Access.Join(attributes.Mode)), nil
	}
	if err != nil || target.permissions.last.Load() == nil {
		return value, err
	}
	// The kernel evaluates the ACL with its cached owner and group.
	target.permissions.recordReply(attributes, false)
	return value, s.syncPermissions(ctx, header, target)
}

// checkUnenforcedACL fails the GETATTR with header if the kernel, which would ignore the ACL of attributes, could then permit too much.
func (s *server) checkUnenforcedACL(header *fuse.InHeader, attributes *fs.Attributes) error {
	if s.enforcesACLs || attributes.ACLs.Access == "" || header.Uid == attributes.UserID || s.isOwnThread(header) {
		return nil
	}
	requester := &requestCaller{Caller: header.Caller}
	if areGroupsKnown := requester.isInspectable(); (areGroupsKnown || header.Uid == 0) && !requester.getCredentials().IsLimitedByACL(attributes) {
		return nil
	}
	err := fmt.Errorf("inode %#x has an ACL that may limit user %d: %w", attributes.Inode, header.Uid, syscall.EACCES)
	s.countAndLog(&s.unenforcedACLCount, "this mount started before ACLs were enabled, so mount it again", err)
	return err
}

// mayCacheMask reports whether the kernel may take the mask of an ACL for the group bits of target. It
// checks its cached mode, which can come from a later reply than the one that checkUnenforcedACL has passed.
func (s *server) mayCacheMask(target *node) bool {
	return !s.enforcesACLs && target.permissions.hasReportedACL.Load()
}

// repeatSearchCheck precedes the LOOKUP with header in directory. Each open and each change repeats its own check.
func (s *server) repeatSearchCheck(ctx context.Context, header *fuse.InHeader, directory *node) error {
	if !s.mayCacheMask(directory) || s.isOwnThread(header) {
		return nil
	}
	attributes, err := s.fileSystem.RefreshPermissions(ctx, &fs.Attributes{Inode: directory.Inode})
	if errors.Is(err, syscall.ESTALE) {
		return syscall.ENOENT // The directory has been reclaimed.
	} else if err != nil {
		return err
	}
	return getUncheckedCredentials(header).CheckSearch(attributes)
}

// decideAccessCheck fails the GETATTR with header if attributes deny its call of access or chdir. No later request
// repeats their check, and any inode can get its first ACL between this reply and the kernel's use of its cached mode.
func (s *server) decideAccessCheck(header *fuse.InHeader, attributes *fs.Attributes) error {
	if s.enforcesACLs || header.Uid == 0 || header.Uid == attributes.UserID || s.isOwnThread(header) || !s.mayHaveACLs() {
		return nil
	}
	check := s.inspector.FindAccessCheck(header.Pid)
	if check.Mode == 0 {
		return nil
	}
	requester := &requestCaller{Caller: header.Caller}
	if err := requester.getCredentials().CheckAccess(check.Mode, attributes); err != nil && requester.isInspectable() && s.inspector.IsDecidedByRequest(check) {
		return err
	}
	return nil
}

// mayHaveACLs spares a cluster without ACLs the inspection of each GETATTR. It waits for no node.
func (s *server) mayHaveACLs() bool {
	setting := &s.aclSetting
	if expiry := setting.disabledUntil.Load(); expiry != nil && clock.Now().Before(*expiry) {
		return false
	}
	if setting.isReadStarted.CompareAndSwap(false, true) {
		s.cacheTasks.StartTask(func() {
			expiry := clock.Now().Add(fs.ACLSettingLifetime)
			isEnabled, err := s.fileSystem.AreACLsEnabled(s.ctx)
			if err == nil && !isEnabled {
				setting.disabledUntil.Store(&expiry)
			}
			clock.Sleep(s.ctx, expiry.Sub(clock.Now()))
			setting.isReadStarted.Store(isEnabled)
		})
	}
	return true
}

// changeACL serves a SETXATTR of an ACL, or its REMOVEXATTR if value is empty.
func (s *server) changeACL(ctx context.Context, header *fuse.InHeader, target *node, name string, value []byte) error {
	if !s.enforcesACLs {
		return syscall.EOPNOTSUPP
	}
	// The kernel has checked the caller against its cached owner, which can be a former one.
	return s.fileSystem.SetXattr(ctx, getUncheckedCredentials(header), target.Inode, name, value, 0)
}
