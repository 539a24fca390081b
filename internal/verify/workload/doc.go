// Package workload defines the files that packages bench and soak write, and
// checks what they read. It makes no system call: the benchmarks time theirs, and
// the soak records its own in histories. It imports no package of the system.
//
// All content comes from a Keystream, so it is new and incompressible, any part
// can be generated again without memory, and a stale or misplaced byte does not match.
//
//   - A Span is a file that is written once, such as a reference file.
//   - A Handoff is a file that is written, partly rewritten and truncated.
//   - A block identifies the write that it came from, for files with concurrent writers.
//   - A log is a sequence of appended blocks, which a LogTail follows.
package workload
