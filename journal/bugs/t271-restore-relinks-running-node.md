# T271: `node restore` with another engine directory changed a running node

Found by an independent test of the fix of [U25](u25-clone-deletes-engine-of-original.md).

**Symptom.** The command got a running original's data directory and its copy's engine directory by mistake. It succeeded, and the node exited at its next log segment.

**Cause.** It changed the link first, and then tested the lock of the new target.

**Fix.** If the former target belongs to this data directory, `node restore` and `node reset` test its lock first, and `--clone` refuses it even when stopped.

**Limit.** An engine that this version has never opened has no owner, so this check does not apply.

**Test.** `TestCommandsDoNotLinkTheOriginalToTheEngineOfItsCopy`.
