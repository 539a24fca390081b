// Package concurrent has the synchronization patterns that sync and x/sync lack:
// a group of tasks that may be started while it is being closed, a parallel map,
// and atomic extremes.
package concurrent
