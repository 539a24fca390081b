# T530: a short stall of all disks hides the next stall of one

**Open.** Found by an independent test of the core. All four disks stalled for 3 s, and one of them for 12 s soon afterwards. Calls on its ranges took 4.1 to 10.9 s in 10 of 10 trials, against 0.8 s without the first stall. None failed. With its script, 30da106c took 3.9 s.

**Cause.** `liveness.IsDiskSlow` needs three times the longest sync that the peers have had in the last 5 to 10 s. In one recorded history, two ranges also stayed for 6 s after the transfers had begun, which is unexplained.

**Not attempted.** Comparing with the peers' latest syncs needs a further field in the heartbeat, because elections need the longest. By reasoning, it would also move leadership whenever the disks of an overloaded cluster stall in turn. Left to try: use the latest syncs only against a sync that is still in progress.

**Expected failure.** `TestEarlierStallOfAllDisksHidesNoStalledDisk`.
