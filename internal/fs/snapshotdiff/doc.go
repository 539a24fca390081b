// Package snapshotdiff lists the paths at which two snapshots differ.
//
// It walks both trees at once, and compares the inode and the attributes at each path (walk.go). Every change by a
// user sets ctime, so equal attributes of one inode mean equal bytes. Attributes.Version is ignored, because compaction
// and recoding change it. If the attributes differ and the size does not, the extent maps decide.
//
// A path that has lost an inode and a path that has gained it then become one rename (renames.go).
// A directory is never reported as renamed, but each file below it is, so a consumer handles only single paths.
//
// The time is proportional to the entries of both trees, and the memory to the changes.
package snapshotdiff
