// Package payload stores large immutable values outside the Raft logs and the
// LSM tree, so that each byte reaches the disk once per replica.
//
// # Life of a payload
//
// A writer calls Send for every replica while it proposes a log entry with the
// payload's reference. Each replica calls Exchange.Acquire, which returns with
// the payload durable and pinned, and then appends the entry in a batch with
// Store.AddReference. Log entries and keys are the payload's holders. It is
// freed when it has no holder, no pin and no staging timeout.
//
// # Files and index
//
// A payload is one contiguous, 4 KiB-aligned extent of a segment file, written
// and read with direct I/O. Segments contain nothing else: locations, checksums,
// holders and allocation state are records in the engine (see index.go). Memory
// holds one summary per segment, one free list, and the payloads in use.
//
// Freed extents are reused first. Those that stay free are punched out of their
// files, so fragmentation costs only file offsets, and no payload is ever moved.
//
// # Crash safety
//
// Everything follows from the order of the engine's one write-ahead log:
//
//  1. The bytes are synced before the location record is committed.
//  2. The location record is committed before any holder. If a crash loses it,
//     the crash loses the holders too, and the extent is free.
//  3. A batch that may leave a payload without a holder also writes a candidate
//     record. The collector examines only candidates, and a crash leaks nothing.
//  4. The collector deletes a location after it sees no holder, and syncs the
//     engine before the extent is reused or punched.
//
// # Lock order
//
// allocator.activeLock precedes allocator.mutex, fileCache.mutex and
// the locks of a segmentFile. The locks that are held during I/O are channels. No
// other lock is taken under a mutex, apart from the engine's own.
package payload
