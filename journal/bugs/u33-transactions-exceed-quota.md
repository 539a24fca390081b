# U33: transactions exceed a byte quota

**Open.** Found by an independent test. Twelve concurrent `nereid write` jobs stored 144 MiB in a project of 16 MiB, ten of them long after plain writes gave `EDQUOT`. One transaction also appended 9 MiB with 1 MiB available, and `ftruncate` in a transaction raised a size at the limit.

**Cause,** as the tester read it. `Transaction.Commit` (`fs/transaction.go`) checks no quota, nor do its truncation and `fallocate`. `stagedUsage` (`fs/quota_limits.go`) counts only the bytes of one transaction, only at a write. By reading, a rename into a project ignores the size of the file (`fs/project.go`); no test shows that.

**No fix has been tried.** Candidates: check the growth of the file against the current usage at the commit, and the size of a file at its rename.

**Expected failure.** `quota_limit_bypassed.py`, also with `TRIGGER=append` and `TRIGGER=truncate`.
