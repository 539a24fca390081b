// Package pageguard removes the pages that the kernel caches for a mount whose process cannot keep them current.
//
// A fault, a splice and the check for the end of a file use the kernel's caches without a request, and the end of
// a connection drops nothing. So the mount records each subscribed kernel inode in a Table, which is a memfd that
// it shares with its guard process (package fusedev). The guard also has the FUSE devices, and so can notify the kernel.
//
//   - At the end of the mount, DisableCaches drops all pages and raises the cached sizes. Each later
//     access then needs a request, which fails. An orderly exit does that itself, and otherwise the guard.
//   - While the mount is stopped or late with an expiry, RunWatchdog drops the mapped pages whose subscription has expired.
//
// The guard answers no request of a stopped mount, so that mount still gets every store, in an ordinary writeback.
// An invalidation waits for that writeback while it holds the lock of its page, and so does each fault on the page.
// The pages behind it need another invalidation, so each page that is dirty or being read takes one thread (drop.go).
//
// See journal/bugs/k15-inactive-mount-keeps-pages.md.
package pageguard
