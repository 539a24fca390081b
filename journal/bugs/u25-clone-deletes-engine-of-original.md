# U25: a clone deleted an engine of its original

Found by an independent test of clones and recovery.

**Symptom.** A backup with `--engine-directory` and a `stale-ID` was cloned on the same machine. Five seconds after its start, the clone deleted a directory in the original's engine directory, in one case the engine of a running node.

**Cause.** A copied `engine` link still names the original's engine. `node restore` corrected only that of `store`, and three paths followed a link unchecked: the deletion of a retired store, the offer of its bytes, and a start without `--engine-directory`. Two more cases had links inside the right directory: a copy that was given the original's engine directory, and a retired store that shares its engine with a backup which was extracted over the data directory.

**Fix.** Each of these paths calls `resolveEngineLink`. The target must be in `--engine-directory`, and must not belong to another data directory. For that, an engine records the path of the data directory that last opened it, and belongs to that one while it still links there. A renamed directory, a restore in place and the copy of an engine therefore pass. A retired store whose engine fails the check is deleted without it, and is never opened. `node restore` and `node reset` correct the links of retired stores too.

**Rejected.** The inode of the store as the owner would refuse every restore in place.

**Cost.** A linked engine needs `--engine-directory` at each start. A data directory that was moved by copying is refused until its original is renamed.

**Limit.** An engine has no owner until this version has opened it, so until then only the directory is checked, and for a clone [its birth time](t270-clone-takes-ownerless-engine.md).

**Tests.** `TestCopyDeletesOnlyItsOwnRetiredEngine`, `TestRetiredStoreLeavesAnEngineThatIsNotItsOwn`, `TestCopyDoesNotOpenTheEngineOfItsOriginal`.
