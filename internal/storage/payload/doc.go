// Package payload stores large immutable values outside the Raft logs and the
// LSM tree, so that each byte reaches the disk once per replica.
//
// # Life of a payload
//
// The keys that name a payload are its holders. A holder and the bytes arrive in
// either order: AddReference records the payload as missing, Stage or Backfill writes
// it, and ConfirmStored deletes that record. A read that finds corruption writes the record
// again. A payload is freed when it has no holder, no pin and no staging timeout.
// A fragment of a coded payload is a payload like any other.
//
// # Files and index
//
// A payload is one contiguous, 4 KiB-aligned extent of a segment file, written
// and read with direct I/O. Segments contain nothing else: locations, checksums,
// holders and allocation state are records in the engine (see index.go). Memory
// holds one summary per segment, one free list, and the payloads in use.
//
// Freed extents are reused first. Extents that stay free are punched out of their
// files, so fragmentation costs only file offsets, and no payload is ever moved.
//
// # Crash safety
//
// Everything follows from the order of the engine's one write-ahead log:
//
//  1. The bytes are synced before the location record is committed. A pending record
//     precedes them, from which Open recovers the location if their checksums match.
//  2. The location record is committed before the missing record is deleted. If a
//     crash loses it, the payload is missing again, and the extent is free.
//  3. A batch that may leave a payload without a holder also writes a candidate
//     record. The collector examines only candidates, and a crash leaks nothing.
//  4. The collector deletes a location after it sees no holder, and syncs the
//     engine before the extent is reused or punched.
//  5. The record of a ProvisionalHolder is deleted after its key is committed. A crash
//     therefore keeps one of the two, and the key needs no sync.
//
// # Restores
//
// The index and the segments can be restored separately. Each has a version, and if
// these differ, Open reads every payload and records the wrong ones as missing (version.go).
// It does the same for a single segment that lacks one of its latest payloads (restored_segment.go),
// also while it is open (segment_watcher.go).
//
// # Lock order
//
// allocator.activeLock precedes allocator.mutex, fileCache.mutex and
// the locks of a segmentFile. The locks that are held during I/O are channels. No
// other lock is taken under a mutex, apart from the engine's own, and those under Store.corruptionMutex.
package payload
