# U19: an isolation of 18 s failed `nereid write` of a new file in a mount

**Found by** an independent test. The commit gave `ESTALE`.

**Cause.** The file is unnamed until its commit, and was reclaimed with the session. Only `BeginWrite` gave its file a retention, so `O_TMPFILE` and the large files of `cp -r` had none.

**Fix.** Every transaction on an unnamed file that may get a name sets the retention. The link or the close of the file ends it.

**Cost.** One more commit for each such file. A retention for every `O_TMPFILE` would need none, but would delay the space of all scratch files of a dead mount.

**Test.** `TestTransactionOnAnUnnamedFileOutlastsAnIsolation`.
