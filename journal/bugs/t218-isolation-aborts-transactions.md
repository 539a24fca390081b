# T218: an isolated client loses its transactions

**Found by** an independent test of the core. A mount was cut off, or `nereid write` stopped, for 23 s. The commit gave `EIO` in 4 of 4 runs.

**Causes.** The nodes took a transaction as abandoned after 15 s, although its client's calls wait for 25 s or the configured timeout. And the new file of `nereid write` is an unnamed inode, which was deleted when the session expired after about 12 s. The script found the second cause only after the first was fixed: it then gave `ESTALE`.

**Fix.** A transaction outlasts whatever isolation its client's calls outlast. The request ID names the client's timeout, which the anchor adds to the lifetime of a heartbeat (`kvserver/availability.go`, `machine/collect.go`). The orphan record of the new file has the same retention, until it is linked or aborted. A client that gives up a staging aborts it itself.

| Rejected, by reasoning | Why |
|---|---|
| Abort only once the client's connection has closed | A dead machine closes nothing, and a new leader has no connection. |
| Abort only when space is short | The space of a killed writer must return. |
| Create the inode again at the commit | It races with the deletion of the former one. |

**Cost.** A killed writer's space returns after 30 s instead of 15 s, or after its longer timeout.

**Limit.** Some length of isolation must count as death. A transaction without a heartbeat, in its first 2 s, expires with its request ID after 40 to 80 s, whatever the timeout. An `O_TMPFILE` of a mount still ends with its session.

**Tests.** `TestTransactionOutlastsAnIsolationOfItsCallTimeout`, `TestNewFileOfATransactionOutlastsTheSessionOfAnIsolatedClient` and `TestIntentsOfAnAbortedTransactionAreDeletedWithoutATimeout` fail without the fix. They replace the script `isolation_aborts_transaction`, which passed before it was deleted.
