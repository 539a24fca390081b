# T47: an AIO overwrite was lost during its thread's large append

**Found by** an independent test of [N25's second fix](n25-overwrite-taken-for-pwrite.md), which caused it: 11 of 128 overwrites.

**Cause.** The append claimed the span from the kernel's offset, which on another node of the file was outdated. A late overwrite in that span was acknowledged as if the call had replaced it.

**Fix.** An append claims nothing. A claim also covers only a request with the same `O_APPEND` flag that begins with the call's bytes.

**Cost.** None.

**Test.** `TestOverwriteDuringAppendThroughOtherNodeIsStored`.
