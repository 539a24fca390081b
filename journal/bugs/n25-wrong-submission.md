# N25: asynchronous requests were matched to the wrong submission

**Found by** an independent test of the mount, in three forms.

| Showed as | Cause | Fix |
|---|---|---|
| Two AIO appends with one header were torn, or failed after taking effect | A request was compared by 4 KiB, and each request of a call decided by itself | The whole request is compared, and submissions with equal bytes count as one. An ambiguous request waits up to 250 ms for another of its call that only one submission explains. Once one is refused, no other commits the call. |
| An AIO overwrite was appended | Its submitter was in a `pwritev2` with `RWF_APPEND` and the same bytes, and an append has no offset to compare | The offset must be a size that the kernel can have cached. |
| io_uring writes at offset -1 overwrote each other | Any request in between replaced the remembered offset, and only the first request of a long call was refused | Every request without a known call is searched for in the rings, and only calls at the position are remembered. |

The last request of a refused append of an uninspectable caller was also stored, behind a hole. It is now refused too.

**A wrong guess.** A later request that must fail could answer with a count of 0, so that the call reports what was stored. `fuse_get_res_by_io` turns a short asynchronous write into `EIO`.

**The failure of `TestAmbiguousAppendIsStoredInOrderOrFails` (K46)** was not reproduced. By the code, a subscription that expires under load inflates the cached size, and an ambiguous request then compared the file with that size. Such a request now joins the call that a later one identifies, or expects the size at which its call began.

**Cost.** Each AIO and io_uring request reads `/proc/PID/maps`, and each read below 256 bytes reads its caller's system call. Neither was timed.

**Tests.** `TestAppendsWithEqualHeadersAreWhole`, `TestAmbiguousAppendFailsWithoutEffect`, `TestRefusedUninspectableAppendStoresNoRequest`, `TestOverwriteDuringAppendOfSameBytesIsNotAppended`, `TestRingWriteAtFilePositionOverwritesNothingAfterOtherCalls`.
