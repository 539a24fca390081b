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
// An invalidation waits for the writeback of each dirty page. So the guard answers the writebacks of a stopped mount, and
// hands them over through a log (writebacks.go). It also waits for each page that is being read, so the pages behind that
// need another invalidation (drop.go). Each later fault waits for the mount.
//
// See journal/bugs/k15-inactive-mount-keeps-pages.md.
package pageguard
