// Package kernelprobe measures the behavior of the running kernel to which a mount adapts.
//
// Version numbers do not tell that behavior, because distributions backport changes, and
// limits are clamped silently. So Run serves a FUSE filesystem of one file on a mount that
// is in no namespace (filesystem.go), and makes system calls on it (probe.go, ring.go).
// Run also fails if this process cannot recover a call from its blocked caller.
package kernelprobe
