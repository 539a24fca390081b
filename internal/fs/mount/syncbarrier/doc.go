// Package syncbarrier makes syncfs wait for the stores to mappings.
//
// The kernel sends FUSE_SYNCFS only for virtiofs and fuseblk, and the dirty pages are on another superblock (package mapping).
// But syncfs waits for the kernel's flusher thread, which writes each dirty inode back with a synchronous SETATTR.
// So while a store is possible, a hidden file of the main connection has a dirty inode (dirtyinode.go). Its SETATTR is
// the request that syncfs lacks. The handler first makes the inode dirty again, for the next call, and then commits the stores.
//
// The flusher ignores the status of that request. syncfs instead returns the last writeback error of its superblock.
// To set that, the mount makes a second hidden inode dirty, and fails the SETATTR with which fallocate writes it back.
//
// The kernel's periodic writeback also sends the SETATTR. See journal/bugs/u8-syncfs-skips-stores.md.
package syncbarrier
