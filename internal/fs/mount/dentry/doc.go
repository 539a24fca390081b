// Package dentry keeps the kernel's directory entries consistent with a namespace that other clients change.
//
// The kernel repeats each lookup, except the lookups of frequently used directories (grants.go). It still trusts its entries in four ways:
//
//   - It decides some renames from the identity of its inodes. The Table therefore gives every name its own Node.
//   - It resolves ".." from its cached ancestry (ascent.go).
//   - It assumes that a call has removed the directory that it looked up (victim.go).
//   - When the lookup of a cached name fails, it detaches the entry, which breaks getcwd and drops the bind
//     mounts below it. A lookup that overlaps a local rename must not fail (localmove.go), and after a remote rename
//     the entry must move first (submounts.go, filemove.go).
//
// The Resolver serves the requests that these rules affect. It also follows the path walk of each
// thread, to save round trips (pathwalk.go, prefetch.go). It encodes no reply, and knows nothing of file contents.
//
// Lock order: submountKeeper.moveMutex, submountKeeper.mutex, Table.mutex.
package dentry
