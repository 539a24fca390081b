# T270: a clone took an engine that an earlier release had last opened

Found by an independent test of the fix of [U25](u25-clone-deletes-engine-of-original.md).

**Symptom.** The image of a version 4 node was cloned with the original's `--engine-directory` by mistake. The clone ran on the original's engine, and a file that it deleted was gone there.

**Cause.** An engine has no owner until this version opens it, and images are made just before that.

**Fix.** `node restore --clone` also refuses an engine without an owner that is no younger than the original of the data directory's copied marker. The copy of an engine is born after its backup, also at the same path on another machine.

**Limit.** This needs birth times, and a store with a marker. Without `--clone`, such a pair equals a data directory that was moved.

**Test.** `TestCloneRefusesTheOwnerlessEngineOfItsOriginal`.
