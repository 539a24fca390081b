// Package acceptance tests the nereid binary from outside, with real processes,
// sockets, disks and FUSE mounts. It imports no other package of the project.
//
// The tests need /dev/fuse, permission to mount and to inspect callers (root has
// both), and the programs of scripts/install-packages.sh. They build the binary
// themselves, so GOFLAGS=-race also instruments the nodes and mounts. Each test has
// its own cluster, which is stopped after testTimeout even if a system call on a
// mount is blocked.
package acceptance
