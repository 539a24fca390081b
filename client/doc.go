// Package client reads and writes a Nereid filesystem without a mount.
//
// A [Client] has methods like the functions of package os. Paths are
// slash-separated and start at the root of the cluster's filesystem. Calls are
// checked against the user and groups of the process, and permission bits are
// limited only by a default ACL or [Config.Umask]. [Client.FS] adapts a directory to package io/fs.
//
// Every call that succeeds is durable and visible to all clients and mounts when
// it returns. Each Read, ReadAt, Write and WriteAt is atomic, whatever its
// length. A [Transaction] makes many writes atomic together, with no limit on
// their total size and in bounded memory.
//
// Errors are [*io/fs.PathError] or [*os.LinkError] values that wrap a
// [syscall.Errno], so errors.Is works with [io/fs.ErrNotExist], [io/fs.ErrExist]
// and [io/fs.ErrPermission]. [syscall.EIO] means that the cluster did not answer
// in time, or that the context ended. Such a call took effect entirely or not at all.
//
// The interfaces of package io take no context. A [File], a [Transaction] and an
// [FS] therefore keep the context with which they were created, and their calls
// fail after it ends.
package client
