# U34: `link` moves a file out of its project

**Open.** Found by an independent test. A file had two names at `quota set`, and then lost one. A link from outside the project succeeded instead of giving `EXDEV`. After the removal of that link, the file grew to five times the limit, and `fsck` was clean.

**Cause,** as the tester read it. `fs/project.go` lets a file that had several names at the conversion change its project at a later link, even if it has one name again.

**No fix has been tried.** Candidates: refuse that link with `EXDEV` if the file has one name, whose directory is in its project.

**Expected failure.** `quota_limit_bypassed.py` with `TRIGGER=link`.
