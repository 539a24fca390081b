// Package fusedev owns the kernel's side of a FUSE connection. It knows nothing
// of the filesystem that it serves, and a process can have several connections.
//
// Mount or MountDetached creates a Connection, and Connection.Serve passes its
// requests to a handler until it ends. There is one configuration: the process has
// the privileges that CheckPrivileges lists, and the mount serves every user.
//
//   - Each request has a goroutine, so a blocked request delays no other (transport.go).
//     Their memory is bounded instead (buffer.go, readbudget.go).
//   - Notifications correct the kernel's caches (notify.go). For what they cannot
//     do, the process makes system calls on its own mount (open.go).
//   - A dead mount is replaced without exposing the directory beneath it (replace.go).
//
// # A killed process must exit
//
// The kernel ends a connection when the last descriptor of its device is closed. But
// even SIGKILL does not end a thread that waits for a reply, or for a page whose lock a
// request holds, and such a thread would keep the device open forever. RunIsolated
// therefore runs calls on the mount in threads that have no device. A notification
// needs the device, so a child process aborts the connections when this one dies (guard.go).
// It has the devices too, so that it can first remove what the kernel has cached.
package fusedev
