# T53: a stalled mount loses stores to the end of a growing file

**Found by** the tests of N15 under the race detector, on a machine with ten times more work than processors. Narrowed, and still open.

**Symptom.** A program stores zeros to bytes that a read has just returned, and they are not committed. With `SIGSTOP` for 0.5 to 1.6 s at a time, `TestStoresToBytesThatWereJustReadAreCommitted` lost stores in 10 of 39 runs. `TestWritebackKeepsRemoteAppends` also had wrong content once on that machine. Which bytes differed was not recorded, and 24 runs with pauses did not repeat it.

**Cause.** An expiry inflates the cached size, and with it the [stable size](n15-writeback-zeroes-appends.md). A read then shows new bytes without waiting for their refresh. The refresh to an older version lowers the size below them, so the stores count as the kernel's zeros.

**Partial fix.** At an inflated size, a direct read waits for the refresh of its bytes (`TestReadAtInflatedSizeWaitsForTheRefresh`). The same test then lost stores in 3 of 38 runs. It costs such a read one more round trip.

**What remains.** By reading, a page read shows its bytes in the same way, and cannot wait for a refresh. The lowering would have to stop at `newestPageVersion`, and still leave `SEEK_END` exact. That has not been tried. `paused_mount_loses_stores` in `make known-bugs` showed the loss with `sendfile` in one of two runs.
