# T265 to T267: what the fix of U12 had missed

**Found by** an independent test of that fix.

| ID | Symptom | Cause | Fix | Subtest of `TestRecursiveCopy` |
|---|---|---|---|---|
| T265 | A missing link never returned if its survivor had become immutable or joined a project | The link had no alternative | It returns as a separate file | `unjoinable` |
| T266 | A recreated directory that was named through a symbolic link or a bind mount had its files overwritten | Ancestors were taken from the text of the path | They are found by their inodes. For a bind mount, its path in the mount table must be the live path of the source, in the same cluster. | `aliases` |
| T267 | A missing link joined an unrelated file with the same owner, size and time | Those passed for an earlier copy | The bytes are compared too | `unjoinable` |
| T267 | Restored files were readable below a recreated ancestor of the destination, or in place of a directory of mode 0711 | Only the directories of the copy, and only their search bits, were compared | The ancestors and the read bits count too | `readers` |
| T267 | A user's read-only directory lost its set-group-ID bit | The temporary `chmod` by a user outside its group clears it | That path fails instead | `setgid` |

**What failed.** The first fix of T266 accepted any bind mount whose path ended that of the source, so an update of an unrelated directory, even of a local disk, skipped its older files. A second independent test found that. A mount now reports the identity of its root too. The same test found that the path of a `nereid:` source was still taken from its text there, so it is now built from its ancestors.

**The mode 1700 (T267).** A directory that a user had given that mode was taken for that of an interrupted copy. In Nereid, such a directory now also needs a fixed access time, or an incomplete parent. `mkdir` sets no time, so a directory in a complete parent is marked under a temporary name, and then renamed. An extended attribute was rejected, because its removal cannot be atomic with the final mode. On other filesystems, which no undelete has as its destination, a listing can change the access time, so the mode still decides. The cost is one more transaction for each new directory, and a rename for the topmost ones. The tests are the subtest `sticky` and `TestUpdateCompletesACopyThatEndedAtAnyStep`.

[T460](t460-undelete-depends-on-paths.md) has since replaced the fix of T266.
