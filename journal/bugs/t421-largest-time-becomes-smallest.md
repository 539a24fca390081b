# T421: a time of 2^63 - 1 seconds was stored as the year 1677

**Found by** an independent test, with `utimensat`.

**Cause.** `time.Unix` overflows for the last 62 billion seconds of that range, so the time compared as earlier than any other.

**Fix** (`appendTimeChange`). Such a time is clamped to the year 2262.

**Test.** `TestExplicitTimesAreKept`.
