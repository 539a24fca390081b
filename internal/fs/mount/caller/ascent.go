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
	// AscentUnknown means that the call is not inspectable.
	AscentUnknown
)

// uncheckedTargetCalls may check no permission of their last component. Their path is one of the first two arguments.
var uncheckedTargetCalls = slices.Concat(legacyUncheckedTargetCalls, []int64{
	unix.SYS_FCHMODAT, unix.SYS_FCHMODAT2, unix.SYS_FCHOWNAT, unix.SYS_UTIMENSAT, unix.SYS_GETXATTR, unix.SYS_LGETXATTR, unix.SYS_LISTXATTR,
	unix.SYS_LLISTXATTR, unix.SYS_SETXATTR, unix.SYS_LSETXATTR, unix.SYS_REMOVEXATTR, unix.SYS_LREMOVEXATTR,
	unix.SYS_NAME_TO_HANDLE_AT, unix.SYS_OPEN_TREE,
})

// FindAscent describes the call of a thread. hasParentLink reports that it may have followed a symbolic link for which EndsInParent holds.
func (i *Inspector) FindAscent(threadID uint32, hasParentLink bool) Ascent {
	call, err := i.readSystemCall(threadID)
	if err != nil || call.isWorker {
		return AscentUnknown
	}
	if paths := i.GetChangedPaths(threadID); len(paths) == 2 && hasParentLink {
		return AscentHidden // MayBeAscending reads only the paths of a rename.
	}
	flags, isOpening := i.GetOpenFlags(threadID)
	if (isOpening && flags&unix.O_PATH != 0 || slices.Contains(uncheckedTargetCalls, call.number)) &&
		(hasParentLink || EndsInParent(readPath(threadID, call.arguments[0])) || EndsInParent(readPath(threadID, call.arguments[1]))) {
		return AscentHidden
	}
	return AscentRevealed
}

// EndsInParent reports whether the last step of a path is "..", and does not undo an earlier step of a relative path.
func EndsInParent(name string) bool {
	isIndirect := strings.HasPrefix(name, "/proc/") || strings.HasPrefix(name, "/dev/fd/")
	return path.Base(name) == ".." && (isIndirect || path.Base(path.Clean(name)) == "..")
}
