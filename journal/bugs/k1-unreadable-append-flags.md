# K1, K2: `RWF_APPEND` was taken for an overwrite

**Found by** a review of the kernel's source, and shown by an independent test of calls.

**Cause.** `--allow-split-calls` stored every write of an uninspectable caller at its offset. Without it, the same happened if the mount raised the cached size while a request was queued: between two requests of one call, or without the inode lock after 250 ms. In the second case the submitter may not even block (K2), so that an inspectable one was misjudged too.

**Fix.** The option no longer turns the check off. A size that is replaced in either way stays ambiguous until 1 s after the call has released the lock. A request that can belong to an append at that size is stored only if the file still has it.

The requests of such a call can arrive in any order, so a later one leaves a hole for the earlier ones. An independent test showed that a later call could fill that hole after a remote truncation, on top of other appends. Only a request with a lower ID now does (`TestAppendIntoHoleOfEarlierCallOverwritesNothing`).

**Cost.** With `--allow-split-calls`, a write at or past the end gives `ESTALE` after a remote size change, as it does without. So can an overwrite at an ambiguous size.

**What remains.**

- `RWF_NOAPPEND` of an uninspectable caller on an `O_APPEND` descriptor can append. No fix is possible: `kiocb_set_rw_flags` changes only `ki_flags`, and `fuse_write_flags` sends the flags of the file, so at the cached size the request equals that of every append. Refusing it would refuse every shared log of such callers. It destroys nothing.
- An `RWF_APPEND` with unreadable arguments that is queued while the mount lowers the cached size lands at the former size, behind a hole. It overwrites nothing.
- A reused ring entry explains a request by coincidence if it has the same file, length and bytes, and a possible offset.

**Test.** `TestAppendThatRaiseOvertakesOverwritesNothing`.
