# U50: a closed file is still locked for another mount

**Open.** Found by an independent test. h5py failed 7 of 300 opens that directly followed a `close` on another mount, for up to 24 ms. HDF5 takes `flock(LOCK_NB)` at each open, and releases it only by `close`. `docs/semantics.md` has this limit, but `docs/pipelines.md` promises no retry loop.

**Cause,** as the tester read it. The kernel sends `FUSE_RELEASE` asynchronously, so its unlock races with the next lock. `FUSE_FLUSH` is synchronous, but does not say whether the descriptor is the last.

**No fix has been tried.** Candidates: before a nonblocking lock fails, ask the mount of the holder to finish its queued releases. That costs each refusal a round trip, and needs a bound for a holder that does not answer.

**Expected failure.** `closed_file_refuses_flock.py`, which delays the connections of the closing mount by 50 ms.
