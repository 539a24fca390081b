# T454: after moves, a chunk with a corrupt fragment is briefly unreadable

**Open.** Found by seed 856 of the simulation at 5eff448f, and not shown on real processes.

**Symptom.** A fraction of a second after the last fault, with every node running, `fsck` called a chunk unreadable. One member had a corrupt fragment, and two new members had none.

**Cause, from the log.** A move completes without a fragment that the reachable members cannot restore, and the former member retains its own. Two moves did so while other nodes were paused. A third completed after the last fault had ended, before the former members had returned anything. A reader asks only the present members, and the former ones offer their fragments once a second.

**Nothing is lost.** The same run passes if `fsck` starts 90 s later, or is repeated: the chunk was unreadable for about 2.5 s.

**No fix has been tried.** A reader could fetch from former members, or a move could wait for a fragment that its source has.

**Expected failure.** `showsT454` in the simulation. It cannot fail when the bug is gone, because each change of the code changes the seeds. It accepts only chunks with a part that was found corrupt, and only in the first 5 s of the final `fsck`. A deterministic test is still missing.
