# T218: an isolated client loses its transactions

**Found by** an independent test of the core. A mount was cut off, or `nereid write` stopped, for 23 s. The commit gave `EIO` in 4 of 4 runs.

**Suspected cause.** The nodes take a transaction as abandoned after an `activityTimeout` of 15 s.

**Open.** No fix was tried. The nodes cannot tell such a client from a dead one, whose bytes they must free.

**Test.** The script `isolation_aborts_transaction`, an expected failure.
