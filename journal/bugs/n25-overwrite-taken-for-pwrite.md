# N25: an AIO overwrite was taken for its thread's later `pwrite`

**Found by** an independent review of [the first fix](n25-wrong-submission.md).

**Symptom.** A thread submits an overwrite, and then calls a longer `pwrite` with the same offset and first 4 KiB. The `pwrite` was committed twice, the first time with the rest of the overwrite's bytes. The second commit undid another client's write.

**Cause.** Both requests match the blocked call, and each took itself for its first.

**Fix** (`writeclaim.go`). The first request claims the call, and commits it from the caller's buffer alone. Any other request of that thread that begins with the call's bytes at its offset waits, and is only acknowledged. That is right for the overwrite too: it was submitted before the call and completes after its commit, so it counts as overwritten. A request that arrives after the call has been served is stored by itself.

**Cost.** A write of several requests reads two more files in `/proc`, and its first request's bytes from the caller. Neither was timed.

**Test.** `TestWriteThatFollowsAsynchronousWriteOfSameBytesCommitsOnce`.
