// Package mountedpath writes, removes and waits for files through a mount, for commands that have no credential.
//
// It makes only system calls, so the kernel applies the permissions of the process. A write is a
// transaction on a descriptor, and a wait is an ioctl on the directory that lacks the next name.
package mountedpath
