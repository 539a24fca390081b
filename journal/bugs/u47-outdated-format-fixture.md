# U47: the fixture of format 4 was not written by its release

**Found by** a review of the checks. The archive came from 89f70cb3, which predates the store states, and had no snapshot, quota or ACL. A change that broke those would have passed the compatibility test.

**Fix.** The product code of 30da106c wrote the archive again. The generator now adds two manual snapshots that retain overwritten and removed files, a weekly schedule, a project at its inode limit, access and default ACLs, and an immutable file. `version-4.features.json` records them.

**Not covered.** Every store in the archive was active, and starts as an unverified copy. None is fenced.

**Tests.** `TestEveryStoredFormatIsReadable` and `TestBackupOfEveryStoredFormatIsRestored`.
