# K13: the end of a mount shortened a committed write

**Found by** a review of the failure model. A `write` of 234,881,024 bytes returned 67,117,056, and the file had all of them. That happened after SIGKILL, and also after SIGTERM.

**Cause.** The first request of a long write commits all of it. If a later request fails, `fuse_direct_io` returns the length of the earlier ones.

**Fix, for an orderly exit.** The mount refuses new writes of several requests with `ENOTCONN`, and waits until the others have returned (`transfer/longwrite.go`). It watches the call and not its last request, because the abort could overtake that reply.

**Cost.** The exit waits for those writes, for at most 27 s.

**Fix, for a killed mount.** Before the first reply, the mount records the thread and its count of completed writes in a memfd (`transfer/committedwrites.go`). After its death, the guard resends the requests, acknowledges each `WRITE` of a call that is still in progress, and aborts only when those have returned.

A prototype with only those replies failed in 2 of 2 plain kills. The mount spends most of that time in the `read` that copies a request, a fatal signal fails the copy at its next page fault, and `fuse_dev_do_read` then ends the request with `EIO`. So the readers' buffers are populated while such a call has requests left (`fusedev/population.go`). The script then passed 3 of 3 runs.

**Cost.** Each long write populates up to 32 MiB for each idle reader, of which there are about four. The time was not measured.

**What remains.** A kill of the guard too, and kernels before 6.9, which cannot resend a request that the mount has read. The guard would need its ID. An independent test also showed it for `umount -f`, in 8 of 12 timed tries: the kernel ends the connection without a request, so nobody can answer.

**Tests.** `TestUnmountLetsCommittedLongWriteReturnItsLength`, `TestKilledMountLetsCommittedLongWriteReturnItsLength`, `TestBuffersOfReadersArePopulatedUntilRelease`, and the script `killed_mount_shortens_committed_write`. `TestMountThatIsKilledWithItsGuardLetsCommittedLongWriteReturnItsLength` and `TestForcedUnmountLetsCommittedLongWriteReturnItsLength` are the expected failures.
