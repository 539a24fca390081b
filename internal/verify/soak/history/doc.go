// Package history decides whether recorded calls are consistent with the
// promises of the filesystem. It does no I/O, and knows nothing of how the
// filesystem works.
//
// A history belongs to one small object, such as a file or a tree of four
// directories, and has a few hundred calls at most. Files and trees are checked
// for linearizability with porcupine. Logs, listings and locks have a total
// order that can be read from the data, so they are checked directly.
//
// A call whose outcome is indeterminate stays in the history. It may have taken
// effect entirely or not at all, and may do so after it has returned.
package history
