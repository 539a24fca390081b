# U10: the mount's tests failed on Linux 6.12 and 6.1

**Found by** `make test-kernel`. **Partly open.**

The tests ran one process each, under emulation with four processors, beside a load average of 35 to 685, and on several commits.

| Kernel | Passed | Skipped | Over a limit of 120 or 200 s | Not run |
|---|---|---|---|---|
| 6.12.124 | 374 | 32 | 12 | 10 |
| 6.1 | 80 | 37 | 1 | About 300 |

| Failure on 6.12 | Cause | Fix |
|---|---|---|
| `TestBindMountsSurviveSeveralRemoteChanges` | [T420](t420-former-parent-blocks-move.md), on every kernel | In the mount |
| Both `killDuringInvalidation` tests, in their set-up | `sendfile` is a direct read there, and locks no page | They also start a readahead, and repeat the invalidation |
| `TestPageReadAfterATruncationDoesNotWaitForAReturnedWrite` | The same | It is skipped if the splice has no cached page |
| `TestEvictionOfPageCopiesLosesNoStore` | Probably the guest's read-only `/var/tmp` | It passed once with a tmpfs there. In another such run, its first plain write gave `EIO` within 14 s, which is not explained. |

Reading that kernel's source also showed [mixed names in revalidations](k9-bind-mounts.md).

**What remains.** The stale byte is neither reproduced nor explained. Its likely test, `TestMappingsOnTwoMountsMergeStoresToOnePage`, exceeded the limit twice, with reads of the store that took 1 to 3 s. Run it on a quiet machine, with the others that exceeded it: `AmbiguousAppendIsStoredInOrderOrFails`, `BufferedReadIsOneSnapshot`, `ConcurrentAsynchronousAppendsAreWhole`, `CopyOfChangingFileHasNoUnwrittenBytes`, `PermissionsMatchOutsidePIDNamespaceOfMount`, `PosixSuite`, `RandomCallsOnTwoMountsAgreeWithLocalFile`, `ReadIsNeverTorn`, `SeekToEndIsFreshDuringStat`, `StatIsFreshDuringGrowingTruncate` and `StoresToBytesThatWereJustReadAreCommitted`. A hang in those is not ruled out.
