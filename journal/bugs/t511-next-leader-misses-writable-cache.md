# T511: an `open` during a failover missed the stores of a healthy mount

**Found by** an independent test of the fix of [U4](u4-published-without-stores.md). A mount mapped a file and stored to it, and the leader was killed within 1 s of that open. Another mount then opened the file and read the former bytes, for 66 of 384 files.

**Cause.** A subscription is registered only at an age of 1 s, and ends with its leader's lease until then. That suffices for a cache that only reads, which expires. But the next leader found no writable cache to flush, and the open raced with the commits of the expiry.

**Fix.** `BeginWritableCache` registers the subscription before the first page that can take a store. The script then gave 0 of 384 (one run). A failed registration does not fail that page, because loads must work on a full cluster.

**Cost.** The first fault of an `O_RDWR` mapping waits for up to two more commits, the pin and the registration. Only a file that stayed open for 1 s had them before.

**Test.** `TestOpenAfterAFailoverWaitsForANewWritableCache`.
