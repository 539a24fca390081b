package mount

// The kernel checks every permission (default_permissions), because it alone
// sees all calls and all of a caller's credentials. It does so before it sends
// the request, and its locks do not exclude a chmod on another mount. Package
// fs therefore repeats the checks of each change in its transaction.

import (
	"fmt"
	"slices"
	"syscall"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
)

// superuserCredentials serve a request for which the kernel's check suffices.
var superuserCredentials fs.Credentials

// requestCaller reads the groups and capabilities of a caller when a check first depends on them.
type requestCaller struct {
	fuse.Caller
	// trustsKernel makes a caller that is not inspectable pass every check on an inode.
	trustsKernel bool
	isRead       bool
	// credentials is nil if the caller is not inspectable.
	credentials *caller.Credentials
}

// getCredentials returns the credentials for a request that the kernel has permitted. They are valid until its reply.
func getCredentials(header *fuse.InHeader) fs.Credentials {
	return (&requestCaller{Caller: header.Caller, trustsKernel: true}).getCredentials()
}

// getUncheckedCredentials is getCredentials for a request that the kernel may have checked against another inode or owner.
func getUncheckedCredentials(header *fuse.InHeader) fs.Credentials {
	return (&requestCaller{Caller: header.Caller}).getCredentials()
}

func (c *requestCaller) getCredentials() fs.Credentials {
	return fs.Credentials{UserID: c.Uid, GroupID: c.Gid, ListGroups: c.listGroups, HasCapability: c.hasCapability, GetProcessID: c.findProcessID}
}

func (c *requestCaller) findProcessID() uint32 { return caller.FindProcessID(c.Pid) }

func (c *requestCaller) isInspectable() bool {
	if !c.isRead {
		c.credentials, _ = caller.ReadCredentials(c.Pid, c.Uid, c.Gid)
		c.isRead = true
	}
	return c.credentials != nil
}

func (c *requestCaller) listGroups() []uint32 {
	if !c.isInspectable() {
		return nil
	}
	return c.credentials.GroupIDs
}

func (c *requestCaller) hasCapability(capability int, scope fs.CapabilityScope) bool {
	switch {
	case capability == unix.CAP_MKNOD:
		return true // The kernel's check depends on no inode.
	case !c.isInspectable():
		return c.Uid == 0 || c.trustsKernel && scope.UserID != nil
	case scope.UserID == nil:
		return c.credentials.HasCapability(capability)
	default:
		return c.credentials.HasCapabilityOver(capability, *scope.UserID, scope.GroupID)
	}
}

// getWriteCredentials returns the credentials for a WRITE request, whose flags tell whether its caller has CAP_FSETID.
func getWriteCredentials(input *fuse.WriteIn) fs.Credentials {
	if input.WriteFlags&fuse.WRITE_KILL_SUIDGID == 0 {
		return superuserCredentials
	}
	credentials := getCredentials(&input.InHeader)
	hasCapability := credentials.HasCapability
	credentials.HasCapability = func(capability int, scope fs.CapabilityScope) bool {
		return scope.UserID != nil && hasCapability(capability, scope)
	}
	return credentials
}

// getOpenCredentials returns the credentials for an open of target. As on a local filesystem,
// an open need not be atomic with its check, so that is repeated only if the kernel has ever cached an outdated mode.
func getOpenCredentials(header *fuse.InHeader, target *node) fs.Credentials {
	if !target.permissions.hasChangedRemotely.Load() {
		return superuserCredentials
	}
	return getCredentials(header)
}

// getOwnerCredentials returns the credentials for a SETATTR request.
// The kernel checks one against its cached owner, and an empty one not at all.
func getOwnerCredentials(input *fuse.SetAttrIn, target *node) fs.Credentials {
	requester := &requestCaller{Caller: input.Caller}
	credentials := requester.getCredentials()
	credentials.ConfirmCheck = func(state fs.CheckedState) error { return requester.confirmCheck(state, []*node{target}, nil) }
	credentials.HasCapability = func(capability int, scope fs.CapabilityScope) bool {
		if capability == unix.CAP_FSETID && scope.UserID == nil {
			return input.Valid&fuse.FATTR_KILL_SUIDGID == 0
		}
		requester.trustsKernel = input.Valid != 0 && scope.UserID != nil && target.permissions.isCheckConclusive(input, capability, *scope.UserID)
		return requester.hasCapability(capability, scope)
	}
	return credentials
}

// isCheckConclusive reports whether the kernel's check of input shows that its caller has, or does not need, capability over a file of ownerID.
func (p *permissionState) isCheckConclusive(input *fuse.SetAttrIn, capability int, ownerID uint32) bool {
	newOwnerID, setsOwner := input.GetUID()
	if input.Caller.Uid == ownerID && (!setsOwner || newOwnerID == ownerID) {
		return true // A check against another owner is stricter.
	}
	last := p.last.Load()
	// The kernel requests the attributes before it checks the mode, but not before it checks the owner.
	return last != nil && last.userID == ownerID && (capability == unix.CAP_DAC_OVERRIDE || p.lastOwnerChange.Load() == nil)
}

// confirmCheck fails a change of an uninspectable caller unless state is what the mount has last reported for one of checkedNodes,
// or what it has reported for one of lockedDirectories ever since the previous holder of that lock. On ESTALE the kernel repeats a call that has a path.
func (c *requestCaller) confirmCheck(state fs.CheckedState, checkedNodes, lockedDirectories []*node) error {
	if c.Uid == 0 || c.isInspectable() {
		return nil
	}
	for _, checked := range slices.Concat(lockedDirectories, checkedNodes) {
		if checked == nil || checked.Inode != state.Inode || checked.permissions.last.Load() == nil {
			continue
		}
		difference := checked.permissions.last.Load().findDifference(permissions{state.Mode, state.UserID, state.GroupID, state.ACL})
		if slices.Contains(lockedDirectories, checked) {
			difference |= checked.permissions.uncheckedBits.Load()
		}
		if difference&(state.ModeMask|aclDifference|userIDDifference|groupIDDifference) == 0 {
			return nil
		}
	}
	return fmt.Errorf("the permissions of inode %#x may have changed since the kernel's check: %w", state.Inode, syscall.ESTALE)
}

// getChangeCredentials is getCredentials with confirmCheck.
func getChangeCredentials(header *fuse.InHeader, checkedNodes, lockedDirectories []*node) fs.Credentials {
	requester := &requestCaller{Caller: header.Caller, trustsKernel: true}
	credentials := requester.getCredentials()
	credentials.Umask = getUmask(header)
	credentials.ConfirmCheck = func(state fs.CheckedState) error {
		return requester.confirmCheck(state, checkedNodes, lockedDirectories)
	}
	return credentials
}

// getUmask returns the umask in the request that begins with header, or 0 if the request creates no inode with a mode.
func getUmask(header *fuse.InHeader) uint32 {
	switch fusedev.GetOperationName(header.Opcode) {
	case "create", "tmpfile":
		return (*fuse.CreateIn)(unsafe.Pointer(header)).Umask
	case "mkdir":
		return (*fuse.MkdirIn)(unsafe.Pointer(header)).Umask
	case "mknod":
		return (*fuse.MknodIn)(unsafe.Pointer(header)).Umask
	default:
		return 0
	}
}

// beginEntryChange returns the credentials for a request that holds the locks of directories, and
// removes or moves entries, which may be nil. endChange must precede the reply.
func beginEntryChange(header *fuse.InHeader, entries []*node, directories ...*node) (_ fs.Credentials, endChange func()) {
	return getChangeCredentials(header, entries, directories), func() {
		for _, directory := range directories {
			directory.permissions.uncheckedBits.Store(0)
		}
	}
}
