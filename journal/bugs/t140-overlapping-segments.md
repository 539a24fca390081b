# T140, T141: an AIO read beside a `preadv` with overlapping segments

**Found by** an independent test of [T95's fix](t95-call-returns-during-inspection.md). 352 of 11,424 AIO reads of an unchanging file got the bytes of another offset.

**Cause.** The first request of a long read [fills the caller's buffer](k13-short-read-in-outage.md), and each reply repeats its part. Overlapping segments keep only their last bytes, and an AIO read can be taken for any request of that call.

**Fix** (`CanRepeatBuffer`). Such a buffer is not filled if its process has mapped an AIO context or a ring. A first fix covered only the requests that begin where none of the call does.

**A second fix** (T141, `readbuffer.go`). Without the fill, an outage could shorten that call, and it mixed versions if an asynchronous request consumed its snapshot. The first request now fills an unlinked temporary file instead. Memory would not do, because the call can have 2 GiB.

**Cost.** That file, for up to 5 s after the call, which gives `EIO` if `TMPDIR` has no space for it.

**Tests.** `TestAsynchronousReadGetsNoBytesOfOverlappingSegments`, `TestReadOfOverlappingSegmentsBesideAsynchronousReadIsOneSnapshot`.
