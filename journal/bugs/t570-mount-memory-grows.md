# T570: a mount's memory grows during the soak

**Found by** the memory check of the strict soak, seed 5103 at 9d1c6c1c. It is open, and no fix was tried.

**How it shows.** Mount 0 ran for the last 42 minutes without a restart. Its resident memory outside the read cache rose steadily, from about 240 MiB after 2 minutes to about 390 MiB. The medians of the first and the last third were 290 and 381 MiB. In a soak of 30 minutes at c42a2827, samples rose from 275 to 332 MiB, so it predates the later fixes.

**Cause.** It is unknown: a leak, or a bounded cache that had not filled. 30da106c was not compared.

**Test.** Only the soak of an hour shows it.
