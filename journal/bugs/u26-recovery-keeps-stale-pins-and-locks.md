# U26: after `node recover`, clients acted on pins and locks that had gone back

Found by an independent test of the operator's procedures.

**Symptom.** After a recovery from a replica that had missed 13 s, an open file was reclaimed after its unlink, a closed one stayed locked, and another was never reclaimed.

**Cause.** Pins and locks are rows of the metadata ranges, and sessions outlive a recovery. A client never compares its open files with those rows again.

**Fix.** `node recover` now recovers the metadata ranges last. Before the first, it ends every session, and waits 4 s for the clients to notice. Each then has no lock, and pins its open files under a new session. A lock that has come back has no key in its session's index, so no removal finds it: `fsck` reports it as an `abandoned lock`, and `--repair` releases it.

**What failed.** Ending the sessions as if they had expired lost the open files without a name, also in ranges that had lost nothing. Their pins now stay for 20 s after their ranges answer. The test then still lost one, because `fsck --repair` released the pin of the ended session at once; the reclaimer now knows such a pin.

**Cost.** A recovery of any metadata range ends every file lock in the cluster, and fences its holder as an expiry does. The locks can be taken again about 20 s later. A client that is cut off throughout is treated as any expired one.

**Tests.** `TestRecoveryLeavesNoPinOrLockThatWentBack`, `TestRepairReleasesOnlyTheLocksWithoutASession`.
