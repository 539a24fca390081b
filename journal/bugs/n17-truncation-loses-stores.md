# N17: one process lost its stores after `ftruncate`

**Found by** a test with real programs: reserve with `ftruncate`, store, trim. Records were missing, or the process got `SIGBUS` within the file.

**Cause.** A refresh decided to lower the cached size. A growing truncation, which cannot wait for a refresh, returned meanwhile. The refresh then set the older size, and the kernel discarded the dirty pages beyond it.

**Fix.** Each size that the mount lowers to carries the `resizeSequence` at which it was read. The reply that would set it is withheld, under the node's mutex, if a truncation or an expiry has begun since. A truncation waits for a lowering that the kernel is already applying, and a refresh waits until the kernel has applied a truncation's reply.

**Cost.** A truncation waits up to 1 s if a lowering after another mount's truncation is itself blocked by a dirty page.

**Tests.** `TestOutdatedLoweringDiscardsNoStore` forces the order. `TestConcurrentCallsLoseNoBytes`.
