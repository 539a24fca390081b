# T175: an overlapping read needs temporary space

**Found by** an independent test of the fix of T141. A `preadv` into overlapping segments gave `EIO` while the mount's `TMPDIR` was read-only or too small.

**Suspected cause.** `readSnapshot` returns the errors of its temporary file.

**Open.** No fix was tried. The fix of T141 stays, because such a read could mix versions without it.

**Test.** The script `overlapping_read_needs_temporary_space`, an expected failure.
