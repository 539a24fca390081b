// Package pagereads drops the cached pages of a kernel inode without waiting for its page reads.
//
// The kernel keeps the pages of a READ request locked until the reply, and an invalidation waits for
// each lock. In an outage that reply can take longer than the writers wait. So a Table holds the reads
// in service, and DropPages invalidates only the gaps between them. A read that has been skipped
// may have outdated bytes, so it starts again before it replies.
package pagereads
