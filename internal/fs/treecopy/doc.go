// Package treecopy copies a tree between a local filesystem, a cluster and its snapshots.
//
// The copier knows both sides only as open directories (directory.go), so no concurrent rename or
// symbolic link can lead it out of a tree. local.go and cluster.go implement those.
//
// # Invariants
//
//  1. An entry that is no directory appears atomically, with its bytes and all of its metadata. One with the owner, the size and
//     the modification time of its source is therefore complete, and a repeated copy skips it.
//  2. A directory is private until its entries are complete, if it is new or has more readers than its source.
//     It then gets its metadata (incomplete.go). With Options.KeepsNewer, a directory that was complete keeps its own, less the excess readers (permission.go).
//  3. All names of a file belong to one shard, which links them to one copy (link_order.go). Other files belong to the shard of their directory.
//  4. Each shard creates every directory, and corrects its metadata after the shard's last change
//     of it. The tree is therefore complete once all shards have succeeded, in any order.
//  5. Whatever the destination does not keep is a failure of that path. The copy continues with the other paths.
//  6. With Options.KeepsNewer, only a strictly older file changes, and one of Nereid keeps its inode (overwrite.go).
//     From a snapshot of the same cluster, no existing entry changes (restore.go).
//  7. A name that the listing of the destination lacks is created exclusively. After a conflict the directory
//     is listed again, which tells a concurrent change from two names that the destination takes for one.
package treecopy
