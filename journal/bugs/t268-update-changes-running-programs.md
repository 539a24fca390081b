# T268: `cp -r --update` changes programs that are running

**Found by** an independent test of the fix of U15. A program that ran from an older file died of `SIGSEGV`.

**Cause.** The file is overwritten in place, as by `nereid cp` and as the fix requires. Nothing reveals whether another client runs a file or appends to it.

**Not changed.** Replacing each executable file instead would again lose the writes to those, and would miss libraries without that mode. A copy without `--update` replaces every file, and the manual names it for software.
