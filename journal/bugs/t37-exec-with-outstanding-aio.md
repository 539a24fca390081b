# T37: `execve` with an outstanding AIO request hung for good

**Found by** an independent test of the clients, on Linux 6.1 and 6.12. It does not show on 7.3.

**Cause.** `exec_mmap` holds `exec_update_lock` while `exit_aio` waits for the request. The mount inspected the submitter first, and nearly every file in `/proc/PID`, and `process_vm_readv`, needs that lock.

**Fix** (`caller/exec.go`). Once such a kernel has sent a request that can be asynchronous, each inspection runs in its own goroutine. The request abandons it if `/proc/PID/status`, which needs no lock, shows memory without a program. It is then served as that of a caller that has exited. A check before the inspection would leave a race.

**Cost.** A goroutine for each inspection on those kernels, which was not timed. Such an `execve` waits 10 ms for each.

**Test.** `TestExecWithOutstandingWriteReturns`, on Linux 6.1.
