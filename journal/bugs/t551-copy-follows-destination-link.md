# T551: `cp -r` wrote through a symbolic link in its destination

**Found by** an independent test. 30da106c has it too.

**How it showed.** `cp -r SOURCE DIRECTORY/` replaced the target of `DIRECTORY/SOURCE` if that was a symbolic link, with exit status 0. Whoever could write the directory chose what root's copy replaced.

**Cause.** The command appended the name, and resolved the result like an argument. A local or mounted destination also followed a link to a file, which a `nereid:` one replaced.

**Fix.** Every form follows a link only to a directory, and only if the argument names it.

**Test.** The subtest `symlinks` of `TestRecursiveCopy`.
