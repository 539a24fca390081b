# T88: an uninspectable writer got `ESTALE` for good after a remote truncation

**Found by** an independent test of the mount: 15 of 15 writes, each after an `fstat`.

**Cause.** The mount makes the kernel discard a reply that would lower the size of a file that can have dirty pages, because a refresh does that safely. It applied this rule until the last close, but refreshes lower the size only while there is a reader. So one closed `O_RDWR` descriptor left a remaining writer with the old size.

**Fix.** The rule needs a reader too, which each mapping is.

**Cost.** None.

**Test.** `TestStatLowersTheSizeAfterTheLastReaderHasClosed`.
