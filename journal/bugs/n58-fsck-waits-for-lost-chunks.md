# N58: `fsck` waits for each lost chunk

Found by an independent test of the operator's procedures.

**Symptom.** One lost file of 384 MiB took 196 s, and filled 96 of the 1,000 listed problems.

**Cause.** A read repeats until its timeout, in case a repair is in progress, and `fsck` read every interval of a file that it knew to be damaged.

**Fix.** A read of `fsck` ends once every voter of an unchanged route has answered twice without the bytes. A file is reported once, and its other intervals are skipped.

**Cost.** While a voter is down, each damaged file still takes a timeout, 16 at once.

**Test.** `TestLostBytesAreReportedAtOnceAndOncePerFile` in `internal/fs/fsck`.
