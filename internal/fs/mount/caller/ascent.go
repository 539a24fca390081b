package caller

import (
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// Ascent describes how a call can resolve "..".
type Ascent int

// The kinds of Ascent.
const (
	// AscentRevealed means that a GETATTR for which MayBeAscending holds follows each "..", if there is any.
	AscentRevealed Ascent = iota
	// AscentHidden means that the path may end in "..", in a call that checks no permission of its last component.
	AscentHidden
	// AscentUnknown means that the call is not inspectable, or that neither of the above is certain.
	AscentUnknown
)

// uncheckedTargetCalls may check no permission of their last component. Their path is one of the first two arguments.
var uncheckedTargetCalls = slices.Concat(legacyUncheckedTargetCalls, []int64{
	unix.SYS_FCHMODAT, unix.SYS_FCHOWNAT, unix.SYS_UTIMENSAT, unix.SYS_GETXATTR, unix.SYS_LGETXATTR, unix.SYS_LISTXATTR,
	unix.SYS_LLISTXATTR, unix.SYS_SETXATTR, unix.SYS_LSETXATTR, unix.SYS_REMOVEXATTR, unix.SYS_LREMOVEXATTR,
})

// revealingCalls take no path, or MayBeAscending recognizes them.
var revealingCalls = slices.Concat(permissionOnlyCalls, []int64{
	systemCallStat, systemCallLstat, unix.SYS_NEWFSTATAT, unix.SYS_STATX, unix.SYS_EXECVE,
	unix.SYS_FSTAT, unix.SYS_FCHDIR, unix.SYS_GETDENTS64, unix.SYS_LSEEK, unix.SYS_IOCTL, unix.SYS_FCHMOD, unix.SYS_FCHOWN, unix.SYS_FGETXATTR,
})

// otherPathCalls resolve only a path in one of their first two arguments, and MayBeAscending does not recognize them.
var otherPathCalls = slices.Concat(legacyOtherPathCalls, []int64{
	unix.SYS_STATFS, unix.SYS_INOTIFY_ADD_WATCH, unix.SYS_FCHMODAT2, unix.SYS_CHROOT, unix.SYS_NAME_TO_HANDLE_AT, unix.SYS_OPEN_TREE,
})

// CallID is equal for all requests of one call, and for a later call with the same registers. It is zero for a caller that is not inspectable.
type CallID struct{ call systemCall }

// IdentifyCall returns the CallID of the call in which a thread is blocked.
func (i *Inspector) IdentifyCall(threadID uint32) CallID {
	call, _ := i.readSystemCall(threadID)
	return CallID{call}
}

// FollowedLinks describes the symbolic links that a call may have followed.
type FollowedLinks struct {
	// LastEndsInParent reports that EndsInParent holds for the link that the thread has read since its last lookup.
	LastEndsInParent bool
	// ParentLinkCall is nil, or the thread's last call that has read a link for which HasParent holds.
	ParentLinkCall *CallID
}

// FindAscent describes the call of a thread.
func (i *Inspector) FindAscent(threadID uint32, links FollowedLinks) Ascent {
	call, err := i.readSystemCall(threadID)
	// fchdir often has only short arguments. The 32-bit call with its number takes no path either.
	if err != nil || call.isCompat || call.isNumberUncertain && call.number != unix.SYS_FCHDIR {
		return AscentUnknown
	}
	hasParentLink := links.ParentLinkCall != nil && (*links.ParentLinkCall == CallID{call} || *links.ParentLinkCall == CallID{})
	if slices.Contains(otherPathCalls, call.number) && !hasParentLink && !HasParent(readPath(threadID, call.arguments[0])) && !HasParent(readPath(threadID, call.arguments[1])) {
		return AscentRevealed
	}
	if !slices.Contains(revealingCalls, call.number) {
		return AscentUnknown
	}
	// MayBeAscending reads only the paths of a rename.
	isRename := len(i.GetChangedPaths(threadID)) == 2
	flags, isOpening := i.GetOpenFlags(threadID)
	switch {
	case !isRename && (!isOpening || flags&unix.O_PATH == 0) && !slices.Contains(uncheckedTargetCalls, call.number):
		return AscentRevealed
	case links.LastEndsInParent, !isRename && (EndsInParent(readPath(threadID, call.arguments[0])) || EndsInParent(readPath(threadID, call.arguments[1]))):
		return AscentHidden
	case hasParentLink:
		return AscentUnknown
	}
	return AscentRevealed
}

// HasParent reports whether a path has the component "..".
func HasParent(name string) bool { return slices.Contains(strings.Split(name, "/"), "..") }

// EndsInParent reports whether the last step of a path is "..", and does not undo an earlier step of a relative path.
func EndsInParent(name string) bool {
	isIndirect := strings.HasPrefix(name, "/proc/") || strings.HasPrefix(name, "/dev/fd/")
	return path.Base(name) == ".." && (isIndirect || path.Base(path.Clean(name)) == "..")
}
