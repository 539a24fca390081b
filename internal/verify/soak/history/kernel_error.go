package history

import (
	"errors"
	"slices"
	"syscall"
)

// hasKernelError reports whether o failed, without effect, with an errno that docs/semantics.md
// permits because of the kernel's cache, and operations include the change that this requires.
func (o TreeOperation) hasKernelError(operations []TreeOperation) bool {
	errno, _ := errors.AsType[syscall.Errno](o.Err)
	countCauses := func(isCause func(other TreeOperation) bool) (count int) {
		for _, other := range operations {
			if other.Start <= o.End && (other.Err == nil || other.IsIndeterminate()) && isCause(other) {
				count++
			}
		}
		return count
	}
	// The kernel does not apply a failed call to its cache, even if the call took effect.
	bypassesCache := func(other TreeOperation) bool { return other.Mount != o.Mount || other.IsIndeterminate() }
	overlaps := func(other TreeOperation) bool { return other.End >= o.Start || other.IsIndeterminate() }

	switch {
	case errno == syscall.EINVAL && o.isRename():
		// The cached ancestry of the target is stale. The root has no ancestor.
		return (o.Target.Directory != 0 || o.Kind == Exchange && o.Entry.Directory != 0) && countCauses(func(other TreeOperation) bool {
			return (other.isRename() || other.Kind == RemoveDirectory) && bypassesCache(other)
		}) > 0
	case errno == syscall.ENOTEMPTY && o.Kind == Rename:
		// The target is a cached ancestor of the source.
		return o.Entry.Directory != 0 && o.Entry.Directory != o.Target.Directory &&
			countCauses(func(other TreeOperation) bool { return other.isRename() && bypassesCache(other) }) > 0
	case (errno == syscall.ENOTDIR || errno == syscall.EISDIR) && o.Kind == Rename:
		// One of the names changed between the two lookups.
		return countCauses(func(other TreeOperation) bool { return overlaps(other) && other.changesAny(o.Entry, o.Target) }) > 0
	case errno == syscall.ESTALE && (o.Kind == Rename || o.Kind == RemoveDirectory):
		// The victim moved after each of the kernel's two lookups.
		victim := o.Entry
		if o.Kind == Rename {
			victim = o.Target
		}
		return countCauses(func(other TreeOperation) bool {
			return other.isRename() && other.Mount != o.Mount && overlaps(other) && other.changesAny(victim)
		}) >= 2
	default:
		return false
	}
}

// changesAny reports whether o, if it takes effect, changes one of entries.
func (o TreeOperation) changesAny(entries ...Entry) bool {
	return !o.isReadOnly() && (slices.Contains(entries, o.Entry) || o.isRename() && slices.Contains(entries, o.Target))
}
