# T524: a name gives `EINTR` without end after exchanges of directories with bind mounts

**Found by** an independent test. Two threads of a mount exchange `b` and `c` while another mount exchanges `a` and `b`, and one of those directories has a bind mount below it. Each later call on one name then gives `EINTR`, in one case for over a minute. The bind mount stays at the old name, so writes to the new one go to the directory beneath. It showed in 12 of 373 trials at 1f3c4fe3, and for the tester in 1 of 351 on the release and in 0 of 377 without bind mounts.

**Not fixed, and no fix was attempted.** The cause is not established. By reading, `Table.rename` swaps the bindings of its own moment, while the kernel swaps the entries that it has looked up. The name then probably takes one of the two branches that give `ErrKeepEntry` and start no move: the late revalidation in `attemptLookup`, or the one in `followRemoteMove`.

**Left to try.** Give `ESTALE` to a rename whose bindings have changed since its lookups. Or bound those branches, which ends the error but loses the bind mount.

**Test.** The script `exchanges_leave_name_interrupted` is an intermittent expected failure, because the order that shows it is unknown.
