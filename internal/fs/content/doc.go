// Package content stores the bytes of files.
//
// # Model
//
// A file is one extent map in the group of its inode, and the stat key is the
// header of that map. An extent either holds its bytes inline, or names an
// interval of a source. A source is a random ID under which a writer stages each
// offset at most once. The staged bytes are intents: immutable payloads
// in data groups that are spread over the cluster (schema/chunk.go).
//
// A write of up to 128 KiB is one log entry that inserts an inline extent. A
// larger write stages its intents in parallel, and once all are acknowledged,
// one log entry at the inode inserts the extent. Intents are invisible until
// then and block nobody. An append is placed by that entry, so appends never
// conflict. The small appends of one client that wait for the same file share an
// extent and a commit (append.go). Truncation clips the map.
//
// A read takes the header and the extents from one snapshot at the inode's
// leader, and then the source bytes from any replica. A source byte never
// changes, so no replica and no cache can return a stale one. A byte that an
// extent references and that no replica has is an error, never a hole.
//
// # Two spaces
//
// An intent is either replicated, in pieces of up to 1 MiB, or erasure-coded, as
// one key for its part of a chunk. A writer codes each part of MinCodedLength or
// more, and stages it as replicated pieces only if no coded range takes it (stage_coded.go).
//
// # Relocation
//
// The group of a stripe is a hash of the inode and the source offset. To avoid a range
// that is leaderless, incomplete, full or under pressure, a staging relocates the stripe:
// it draws a new source ID and a random stripe number (placement.go). A failed attempt
// does the same (stage_attempt.go). The callers of a staging know only their original
// sources, and its sourceMap translates their extents at the commit.
//
// The key of a failed attempt is in no extent, so resolve leaves it marked, and settle
// deletes it once the commit record has gone. A Transaction can likewise abandon
// intents that it has overwritten.
//
// # Invariants
//
//  1. A source offset is staged at most once in each space, under one request ID,
//     and is inserted at one file offset, from which it never moves.
//  2. A request commits only after all of its intents are acknowledged. The
//     client echoes their timestamps, so its commit timestamp is above them all.
//  3. A commit inserts or releases every byte of each intent that its request
//     has not abandoned, and writes a commit record in the same log entry.
//  4. A source byte that has left the map never returns to it.
//  5. A commit needs a majority of each range with its intents, to exclude a recovery, but no leader of one.
//  6. Relocation never makes a commit too large (maxMappedIntervalCount).
//
// # Maintenance
//
// Package maintenance finds this work among the marked keys of a range. Each step
// may run twice, concurrently, or late on a deposed leader, from a stale row.
//
//	marked key       step
//	---------------  -------------------------------------------------------------
//	commit record    resolve: unmark the intents that are older than the record,
//	                 and then delete the record
//	old intent       settle: make sure that its request can no longer commit, read
//	                 the commit record, and unless the record is newer than the
//	                 intent, delete the intent if it is still marked and unchanged
//	released extent  classify: find the overlapped intents that are dead (no extent
//	                 references them) or sparse, write them to a garbage record,
//	                 and then delete the released key
//	garbage record   collect: after the retention time and after older views,
//	                 delete the dead intents and rewrite the sparse ones
//	header           compact: rewrite inline extents as intents
//	view lease       count each 10 s without a renewal in it, and delete it at the third
//
// Settle never deletes a committed intent. It reads the record after the
// outcome is final. If the record exists, the intent is older than it
// (invariant 2) and is kept. If it does not, either the request never committed,
// or resolve has finished, and then the intent is unmarked and the guard of the
// deletion fails, however late the deletion arrives.
//
// Collect never deletes a live intent. An intent that overlaps a released extent
// is committed, so all of its bytes have entered the map (invariant 3). If none
// is there at the time of classify, none ever will be (invariant 4). Collect
// therefore needs no condition, and no order relative to resolve or settle. No
// step modifies an intent, so nothing but a deletion changes the timestamp that
// resolve and settle compare.
//
// No intent leaks. Of the releases that overlap an intent, the last one is
// classified after it has committed, and so finds the intent dead. A duplicate
// of a staging request changes nothing while the intent exists. After a
// deletion it creates the intent again, marked. If the request has committed,
// the deletion carried a timestamp above the commit, so the duplicate is newer
// than the record: resolve leaves it marked, and settle deletes it.
//
// # Rewrites
//
// A compaction or a merge reads the map at a timestamp, stages the same bytes under a
// new source, and commits with wire.WriteExtent_REPLACE, which skips whatever
// was written or clipped since. It never fails a writer, and changes neither
// size nor mtime. In a fragmented window it stores the holes below 4 KiB as zeros.
// Once maintenance is idle, a file has at most 256 KiB and 512
// extents inline, and at least half of every intent is referenced. While it is
// behind, writers wait when a file has 32 MiB or 65,536 extents inline.
//
// # Long reads
//
// Dead intents outlive the snapshots that reference them by RetentionTime (5 s),
// on the monotonic clock of the collecting node. A View that is open for
// leaseDelay (1 s) writes a lease into the inode's group and renews it, and
// collect skips the garbage records that are newer than a lease's snapshot. A
// View of any duration therefore survives overwrites, unless its client cannot
// write the lease within 4 s or renew it within 30 s, of which an outage takes at
// most 10 s. It then moves to a newer snapshot if it has delivered nothing or the
// file has only been rewritten since, and fails otherwise.
//
// # Lock order
//
// View.mutex, then cache.mutex or that of Store.tasks. Every other mutex is a
// leaf. None is held during a request.
package content
