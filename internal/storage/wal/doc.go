// Package wal is an append-only log of records in a sequence of segment files.
//
// Append only copies a record into memory. A caller of SyncTo writes all waiting
// records as one frame, with direct I/O, and syncs it, so concurrent callers share
// the sync. A crash keeps a prefix of the frames.
//
// # Segments
//
// A sync that extends a file must also write metadata, which doubles its latency.
// The next segment is therefore prepared in the background: it is a released
// segment under a new name, or a new file of zeros. While frames are large, a new file
// is only allocated, because zeros would double the bytes. The name holds the segment's
// number and a random salt of its checksums, so nothing that the file held
// before, user data included, is a valid frame.
//
// # Recovery
//
// A frame is written only after the previous one is synced, it names the end of
// the previous one, and each start begins a new segment. An invalid frame is
// therefore an interrupted write only if no valid frame follows it in its segment
// and no later frame names it. Anything else is ErrCorrupt.
//
// A frame's parity first corrects one short burst of errors (parity.go). Greater damage
// to the very last frame cannot be distinguished from an interrupted write.
package wal
