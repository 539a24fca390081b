# T137: a refused io_uring call never completed on Linux 6.1

**Found by** `make test-kernel`. `TestRingWriteAtFilePositionIsNotHiddenByCompletedEntry` hung in both of its runs, with an idle mount.

**Cause.** The mount refuses a repeated call at offset -1 with `EOPNOTSUPP`. If that is the asynchronous result of a call, `__io_complete_rw_common` of Linux 6.1 and 6.12 only marks it for a reissue, which nothing then performs. The earlier tests extended the file, which makes the result synchronous.

**Fix.** Before Linux 7.3, the first version that is known to complete such a call, the error is `EINVAL`. No other `READ` or `WRITE` reply of the mount's package uses `EOPNOTSUPP`.

**Cost.** The errno differs between kernels.
