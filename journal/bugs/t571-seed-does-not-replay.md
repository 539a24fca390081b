# T571: a seed of the simulation did not replay

**Found by** `TestSeedsPassAndReplay`, in the second of two runs of CI on the same code. Seed 4 had two outcomes, 117 and 11 times in 128 runs.

**Cause.** A client's `Close` returned its delegations in the order of a `sync.Map` with pointers as keys. The simulation's runtime keeps addresses out of the order of built-in maps only. Users were not affected.

**Fix.** The keys are sequence numbers. All of 36 runs then had one outcome.

**A wrong guess.** Both outcomes remained without garbage collection.

**Test.** That test, with seed 4 of this schedule.
