// Package bytecache keeps intervals of immutable byte streams in the memory that nothing else needs.
//
// # Segments
//
// Add appends a copy of the bytes to a segment of 4 MiB, a mapping outside the Go heap. Eviction takes
// whole segments, so the memory cannot fragment, costs the garbage collector nothing, and returns
// to the kernel as soon as its last reader has released it.
//
// # Eviction
//
// Each segment is in one of two queues, which begin with their oldest segment:
//
//	queue     gets                                 limit
//	--------  -----------------------------------  -----------------------------------
//	streamed  the first read of sequential data    Config.MaxStreamedBytes
//	hot       random reads, and repeated streams   all but a quarter, or MaxStreamedBytes
//
// The streamed queue yields whenever the cache is full, so a stream evicts no hot data. A segment that has served half
// of its size goes to the end of the hot queue instead of being evicted. The cache also remembers the
// latest streamed intervals that it has evicted or refused, and treats one as hot when it is added again.
// It refuses every other interval of class SingleUse.
//
// # Size
//
// Between Config.MinBytes and Config.MaxBytes, the size follows the available memory (limit.go).
// See journal/design/read-cache.md.
package bytecache
