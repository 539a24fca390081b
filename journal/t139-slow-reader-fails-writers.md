# T139: a reader on a slow link fails other mounts' appends

**Found by** an independent test of the fix of T161, which causes it. One mount polled 48 growing files with `sendfile` at a one-way delay of 1 s or more. On a healthy mount, 7 to 11 appends gave `EIO` after 25 s. At 0.7 s none did, and the longest took 19 s.

**Cause**, by reading. An incomplete expiry acknowledges nothing, while renewals keep the writers waiting.

It is open, and no fix has been tried. T161's fix stays, because that bug gave wrong answers without an error.

**Test.** The script `slow_reader_fails_appends` is the expected failure.
