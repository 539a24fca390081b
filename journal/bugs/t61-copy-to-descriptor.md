# T61: `nereid cp` to `/dev/fd/3` replaced the descriptor's file

**Found by** an independent test of the commands, also at e840ad4. With `3>>log`, the log lost its content, and the descriptor's later writes went to an unlinked file.

**Cause.** Only the standard output was recognized. Any other link in `/proc/self/fd` was resolved to a path.

**Fix.** A destination whose links lead to a descriptor is written through it, or in place if it belongs to another process. The first fix missed `/proc/PID/fd`, which a second test found.

**Test.** `TestCopyWritesThroughInheritedDescriptor`.
