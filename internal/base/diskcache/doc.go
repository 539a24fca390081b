// Package diskcache keeps intervals of immutable byte streams in a local directory, across restarts.
//
// # Files
//
// Each window, 8 MiB of a stream, is one sparse file. The file begins with a table that has an entry for each block of 4 KiB:
// the interval of the block that is present, and a checksum of those bytes and of their position in their stream (windowfile.go).
//
// A lookup trusts only the checksums. Nothing is synced, and readers and writers share no lock, because a torn,
// truncated, renamed or deleted file is merely a miss. The next Add of the same bytes repairs it.
//
// # Waits
//
// Add never waits: it drops the bytes if the writers are behind. Find waits for lookupTimeout at most,
// and does not use the disk again until the overdue lookup has returned.
//
// # Eviction
//
// A window is probationary until it has served a lookup, and protected afterwards. The least recently used probationary window
// is evicted first, so a long scan does not evict what is read repeatedly (index.go). The mode and the modification
// time of the files preserve that order across a restart. See journal/design/disk-cache.md.
package diskcache
