# K13: the end of a mount shortened a committed write

**Found by** a review of the failure model. A `write` of 234,881,024 bytes returned 67,117,056, and the file had all of them. That happened after SIGKILL, and also after SIGTERM.

**Cause.** The first request of a long write commits all of it. If a later request fails, `fuse_direct_io` returns the length of the earlier ones.

**Fix, for an orderly exit.** The mount refuses new writes of several requests with `ENOTCONN`, and waits until the others have returned (`transfer/longwrite.go`). It watches the call and not its last request, because the abort could overtake that reply.

**Cost.** The exit waits for those writes, for at most 27 s.

**Still open: a killed mount.** The guard could acknowledge the remaining requests, from a shared record of the committed calls. A prototype of that gave the full count only if the mount had been stopped before the kill, and failed in 2 of 2 plain kills. The mount spends most of that time in the `read` that copies a request, and a fatal signal presumably fails the copy at its next page fault, after which `fuse_dev_do_read` ends the request with `EIO`. Left to try: populated buffers or `splice` for those reads, together with the guard's replies. Linux 6.1 cannot resend a request that the mount has read, so the guard would also need its ID.

**Tests.** `TestUnmountLetsCommittedLongWriteReturnItsLength`. The script `killed_mount_shortens_committed_write` is the expected failure.
