// Package snapshotdir serves the snapshots in a mount: DIRECTORY/.snapshots/NAME, or one snapshot as the whole mount.
//
// A Server wraps the handler of the live filesystem. The highest bit of a node ID selects which of the
// two serves a request, so no other package of the mount ever sees a node of a snapshot. There are three kinds:
//
//	kind     path                           kernel's entry timeout
//	-------  -----------------------------  ------------------------------------------------------------
//	index    DIRECTORY/.snapshots           0, so that a real entry takes precedence at once
//	version  DIRECTORY/.snapshots/NAME      0, so that each path notices a deletion, and checks its caller
//	inner    DIRECTORY/.snapshots/NAME/...  cacheTimeout
//
// An index exists only if some snapshot contains DIRECTORY, which is identified by its inode. The kernel checks the
// permissions from a version downward. The lookup of a version checks the ancestors that DIRECTORY had in the snapshot.
//
// The files never change, so they use the page cache, and need none of the mount's mechanisms for atomic calls
// and coherent caches. Only a deletion outdates the pages (deletion.go).
package snapshotdir
