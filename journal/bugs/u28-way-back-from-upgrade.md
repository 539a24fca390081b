# U28: the way back from an upgrade failed

Found by two independent tests of the operator's procedures.

**Symptoms.** `node restore` raised an image of disk format 3 to 4, which the earlier release then refused. After a way back without that command, the next upgrade fenced every node.

**Causes.** The command opened the engine, which raises the format. The first upgrade left its position in the marker's file `last-write`, which version 3 neither knows nor resets. The manual had no steps for the way back.

**Fix.**

- On an older format, `node restore` only writes `store/deferred-restore`, and the next start of this version applies it. The file names the log's segments, so any start of an earlier release cancels it. Otherwise it would restore the cluster at an upgrade weeks later. `node reset` only renames such a store.
- A store without `marker-key` has never written `last-write`, so a start ignores that file. The marker's name still fences an image that no earlier release has accepted.
- The manual has numbered steps. They were run once with each of the four releases, each followed by writes and a second upgrade, which had exactly the expected files.

**Rejected.** A refusal of older formats without a flag would break the documented restore of an older backup.

**Limit.** Versions 1 and 2 do not reset the name, so the steps delete the markers. `node reset` opens an older store whose `membership` file is unreadable, and so raises its format.

**Tests.** `TestRestoreKeepsAnOlderFormatUntilTheNextStart`, `TestResetKeepsAnOlderFormat`, `TestSecondUpgradeIsFencedOnlyIfTheEarlierReleaseHasNotAcceptedTheImage`, and `TestBackupOfEveryStoredFormatIsRestored` on the fixtures.
