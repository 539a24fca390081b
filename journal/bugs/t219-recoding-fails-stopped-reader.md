# T219: a recoding fails a stopped reader

**Found by** an independent test of the core. `nereid cp` was stopped for 45 s while its unchanged file was recoded, and gave `EIO` in 2 of 2 runs.

**Cause.** Its view lease expired, so the former copies were freed. `View.replaceSnapshot` refused a newer snapshot once bytes had been delivered.

**Fix.** It accepts one with the same `ctime` and length. Rewrites keep both, and every other change sets `ctime`. `mtime` would also survive a `chmod`, but `utimes` can set it back after an overwrite.

**Limit.** A reader that is silent for 30 s still fails if its file is both rewritten and changed elsewhere, as by a `chmod` or an append. Telling that apart needs a second timestamp in every extent. Letting a rewrite keep the present one would break the rule that its covered bytes only fall.

**Tests.** `TestViewWithExpiredLeaseContinuesAfterARecoding` and `TestViewWithExpiredLeaseRefusesAnOverwriteWithARestoredModifyTime`.
