# T87: a splice during a slow truncation ended in zeros

**Found by** reading, during the work on [T82](t82-reconnection-shortens-file.md).

**Symptom.** A truncation waited over 1.85 s for another mount or an outage. A `sendfile` on its own mount then got zeros from the new end of the file to the former one.

**Cause.** A page read beyond the new end waits for the reply to the truncation, which alone can lower the cached size. To end a cycle of two mounts, it gave the short page after that time.

**Fix.** The read keeps waiting. Its mount ends the cycle by [an expiry](n31-truncation-deadlock.md).

**Cost.** Such a read lasts as long as the truncation.

**Test.** `TestSpliceDuringSlowTruncationDoesNotEndInZeros`.
