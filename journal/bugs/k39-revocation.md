# K39: the limits of a revocation

Found by the developers' own review.

**Fixed.** The manual says that a node compares its revocations with a peer's every second. Each round waited for the previous one, so a peer and a seed that were connected and did not answer stopped the comparisons for up to 10 s. The rounds now overlap, at the cost of up to ten calls in progress. `TestUnansweredExchangesDoNotDelayTheNext` shows it. [T32](t32-replaced-disk-admits-revoked.md) broke another statement.

The manual also calls a revocation permanent, but the restore of every data directory undid it. Each node now keeps a copy in its marker directory, at the cost of one more file write per revocation. At first it omitted node credentials, so that a node that was retired after the backup could take part in the restore. Such a node can instead join with a new token, which needs no majority. `TestRestoreOfTheDataDirectoryReadmitsNoCredential` and `TestNodeThatWasRevokedAfterTheBackupJoinsTheRestoreWithANewToken` show both.

An expired certificate no longer renews, except with the CA key (`TestExpiredCertificateDoesNotRenew`), and [that key can be replaced](../design/ca-replacement.md).

**Limit.** A cut-off node accepts what was revoked meanwhile. It cannot tell that from being the only survivor, which must authenticate the administrator.
