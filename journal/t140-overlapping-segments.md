# T140, T141: an AIO read beside a `preadv` with overlapping segments

**Found by** an independent test of [T95's fix](t95-call-returns-during-inspection.md). 352 of 11,424 AIO reads of an unchanging file got the bytes of another offset.

**Cause.** The first request of a long read [fills the caller's buffer](k13-short-read-in-outage.md), and each reply repeats its part. Overlapping segments keep only their last bytes, and an AIO read can be taken for any request of that call.

**Fix** (`CanRepeatBuffer`). Such a buffer is not filled if its process has mapped an AIO context or a ring. Each request then reads the snapshot. A first fix covered only the requests that begin where none of the call does.

**What remains** (T141). Without the fill, an outage can shorten that call, which is the cost of this fix. It can also mix versions if an asynchronous request consumes its snapshot. Keeping the overwritten bytes in the mount was not built, because they can be 2 GiB.

**Tests.** `TestAsynchronousReadGetsNoBytesOfOverlappingSegments`. `TestReadOfOverlappingSegmentsBesideAsynchronousReadIsOneSnapshot` is the expected failure.
