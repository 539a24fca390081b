# An asynchronous write left its own mount's cached size too low

**Found in** a recorded history. Another mount truncated the file while an AIO write was in flight, and `sendfile` then missed the written bytes.

**Cause.** The mount expected the kernel to raise its size after a write. `fuse_direct_IO` does not for an asynchronous one that began within that size.

**Fix.** If the node has a reader, the mount raises the size itself after every change.

**Cost.** Two notifications for each write that extends such a file.

**Test.** `TestAsynchronousWriteAfterRemoteTruncationRaisesTheCachedSize`.
