# T44: `RLIMIT_FSIZE` applies to an outdated size

**Found by** an independent test of the mount, also at e840ad4. With a limit of 100,000 bytes, an append of 5,000 to a log that another mount had emptied stored 1,000.

**Cause.** `generic_write_checks` applies the limit to the cached size, without a request. A node without a reader has no subscription, so nothing lowers that size.

**Open**, and not attempted for lack of time. Such an appender would have to subscribe to truncations.

**Test.** The script `append_limited_by_stale_size`.
