// Package readgate stops the reads of a FUSE mount before the kernel uses its caches.
//
// A splice or an asynchronous read takes the cached size and the cached pages of a file without
// a request. But each call that reads first asks fanotify for permission (rw_verify_area). A Gate
// is a fanotify group with a mark for that event on the whole filesystem. A call that has passed the
// gate began while the caches were current, so they are a correct answer however long it runs.
//
// The gate is open for a kernel mount (the mount point, a bind mount, or a container's copy)
// that has a second mark, which ignores the event. Close removes all of those marks with one
// FAN_MARK_FLUSH. Each call is then an event, which the Policy admits, delays or denies. The first
// event that finds the Policy current again restores the mark of its kernel mount.
//
// An ignore mask in the filesystem's own mark would need no restoring. But changing it takes
// a path, whose permission check is a request. FAN_MARK_FLUSH takes none, so another process
// can close the gate while the mount's process is stopped (RunWatchdog).
//
// When the last descriptor of the group is closed, the kernel permits every call.
package readgate
