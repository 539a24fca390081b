package mount

import "github.com/hanwen/go-fuse/v2/fuse"

// maxBackgroundRequestCount bounds the concurrent RELEASE requests.
const maxBackgroundRequestCount = 128

// getProtocolOptions returns the capabilities of the connection that programs use.
func (s *server) getProtocolOptions() fuse.MountOptions {
	options := fuse.MountOptions{
		MaxBackground: maxBackgroundRequestCount,
		EnableLocks:   true,
		EnableAcl:     s.enforcesACLs,
		// Readahead would need a background slot, for which it waits unseen with its pages locked.
		SyncRead: true,
		// Otherwise each reply with a new modification time drops the pages. Only buffered reads need the GETATTR that comes with that.
		ExplicitDataCacheControl: s.mappings != nil,
		// With zero timeouts the kernel discards the attributes of a listing.
		DisableReadDirPlus: true,
		// The kernel allows two levels, so one overlayfs can be stacked on the mount.
		MaxStackDepth: 1,
		// DONT_MASK leaves the umask to package fs, because a default ACL replaces it.
		// Without HANDLE_KILLPRIV_V2, the kernel sends GETATTR while it holds the inode lock. These stay off:
		//   - ASYNC_DIO, so that the sender of each direct request is blocked (package transfer).
		//   - ATOMIC_O_TRUNC, with which an open lowers the cached size without the inode lock.
		//   - DIRECT_IO_ALLOW_MMAP, so that only mapping inodes have dirty pages.
		ExtraCapabilities: fuse.CAP_HANDLE_KILLPRIV_V2 | fuse.CAP_DONT_MASK,
	}
	if s.mappings == nil {
		options.DisabledCapabilities = fuse.CAP_PASSTHROUGH
	}
	return options
}
