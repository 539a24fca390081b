# T460: the undelete overwrote files through a mount of a subdirectory

**Found by** an independent test. If a directory was removed and created again, and was the root of a `--subdirectory` mount on either side, `cp -r --update` from its snapshot overwrote the files with an old modification time, with exit status 0.

**Cause.** The command decided from ancestors and paths whether a snapshot was the destination's own. Such a mount hides both. [T266](t265-undelete-deviations.md) had already needed three fixes of that decision.

**Fix.** The decision no longer uses paths: from a snapshot into the same cluster, `--update` changes no existing entry. The birth time of the root identifies the cluster, so a clone counts as its original. The mount table is no longer read. Ancestors only decide whether restored entries lose permissions, and the root of a mount that hides its name now counts as the directory of the snapshot.

**Cost.** `--update` no longer refreshes a mirror within the cluster from a snapshot, for which [U12](u12-undelete-destroys-live-entries.md) had rejected this rule. A copy without `--update` does.

**Test.** `TestRecursiveCopy/*/subdirectory`. The subtests `recreated` and `aliases` had expected such a mirror to be overwritten.
