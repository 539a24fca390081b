# T268: `cp -r --update` changes programs that are running

**Found by** an independent test of the fix of U15. A program that ran from an older file died of `SIGSEGV`.

**Cause.** The file is overwritten in place, as by `nereid cp` and as the fix requires. Nothing reveals whether another client runs a file or appends to it.

**Fix.** The path fails without effect if the older file is an ELF file, whatever its mode, or an executable script. A copy without `--update` replaces such a file safely.

**Rejected.** Replacing such a file would again lose the writes of a client that has it open. The mode alone would miss libraries, and refuse data on filesystems where every file is executable.

**Cost.** One read of each older file. `--update` refuses programs that nobody runs, too. Other mapped files, such as a JAR, see the new bytes, as after any write.

**Test.** `TestRecursiveCopy/*/programs`.
