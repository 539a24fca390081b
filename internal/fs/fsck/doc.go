// Package fsck checks a live filesystem and, only in Repair, mends its tree.
//
// All metadata comes from one snapshot of every range, so concurrent calls
// cause no false report. The check has five steps:
//
//  1. Compare the replicas of each range.
//  2. Scan the inode groups. Check that each inode is complete, and that its
//     header agrees with its extents. Read every byte that an extent references.
//  3. Read the entries of each directory, and check them against the inodes.
//  4. Check link counts, and that every named directory descends from the root.
//  5. Compare the usage counters with the stat keys, at the leader of each range,
//     and the locks and the ACLs with the sessions and the setting.
//
// A snapshot does not keep the bytes of files. Step 2 therefore reads the current
// bytes of the intervals that the snapshot lists. Bytes that were overwritten in
// the meantime are no longer live, and their absence is no damage.
//
// Steps 2 to 4 then run on each named snapshot, from the newest. They read only
// the bytes that the next newer state does not reference.
//
// Steps 1 to 3 read several ranges at once. The check keeps 56 bytes of memory for each inode,
// and with named snapshots, 48 for each extent of a chunk.
package fsck
