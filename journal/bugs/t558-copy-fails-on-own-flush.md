# T558: `cp -r` fails for a file with unsynced mapped stores

**Found by** an independent test. It is open, and no fix was tried.

**How it shows.** A program has stored to a mapping without `msync`, and is idle. The copy fails that path with `the file changed during the copy`. Nothing is lost.

**Cause.** The copy has the attributes of its listing. Since U4's fix, its own `open` commits the stores, which changes the modification time.

**Left to try.** Repeat such a path once, with new attributes.

**Expected failure.** `copy_fails_on_own_flush.py`.
