# One configuration of the mount, and package fusedev

**Problem.** Each mechanism of the mount had a variant for `fusermount3`: a child process that exchanged mount points in a user namespace, an alias directory instead of file handles, a search of `/proc/PID/fd`, and a search of the mount table for the root. Each variant had a remainder that lost files or gave wrong sizes (T18, T42, K16, T94).

**Decision.** A mount needs three capabilities in the initial user namespace, or refuses before it has any effect. A rootless container has all three and can mount FUSE, but gets no file handles, backing files, fanotify permission events or fusectl, so it is refused too. The guard is now mandatory and starts before the first request.

**What stays.**

- The placeholder. The design expected it to go, but bind mounts need it when directories exchange their names remotely (`vacateName`), and `--allow-split-calls` still serves uninspectable callers.
- T26, when the guard is killed too. A notification must hold the device while it waits for a page. `FUSE_REQUEST_TIMEOUT` would end that, but also every connection with a long wait for a lock.

**Mounting.** Every connection starts as a detached mount (`fsmount`), which `move_mount` attaches. The replacement of a stale mount therefore needs no temporary directory.

**Buffers for requests of 32 MiB.** The kernel refuses a reader whose buffer could not hold the longest WRITE.

| Option | Address space for 2,000 blocked small calls |
|---|---|
| Each worker keeps its receive buffer | 64 GiB (computed). That is free by default, but counts against `RLIMIT_AS` and strict overcommit, where lock waiters would leave no buffer for the unlock. |
| A request moves to a 1 MiB buffer if it fits with its reply (chosen) | 2,000 small buffers and at most 4 large ones, 2.1 GiB (`TestBlockedCallersHoldNoLargeBuffers`) |

A WRITE of over 32 KiB is copied only while more than 16 large buffers are in use. A reader without a buffer waits, and the requests stay queued in the kernel.

Charging each READ its full length would admit four readers with 32 MiB buffers, even of empty files. A long READ that finds the budget empty therefore goes to its handler at once, which charges the bytes that the file has to a second budget.

**Isolated threads.** A temporary thread copies the whole descriptor table for each call, so frequent calls use pooled threads. Those must close every inherited descriptor, or they would keep sockets open, but not the two of the Go poller, which the scheduler writes from any thread.
