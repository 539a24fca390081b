# Running a cluster on one machine without a supervisor

## Problem

`nereid cluster` controls up to hundreds of background processes. Scripts also kill them behind its back, start several clusters at once, and expect each command to have taken effect when it returns. These options were compared by reasoning; only the chosen ones were built.

## Options

**Supervision.** A supervisor process would know its children, but would be one more process to kill and recover. The directory holds all state instead.

**Process identity.** A pid file alone can name a reused ID. A lock that the process holds on its pid file leaks to its children, and cannot tell a dying process from a live one. The chosen check opens a pidfd and then compares the command line with the member's own directory.

That check has a gap. Just after `kill -9`, a process first still has its command line, and then has none while it still holds its port and its directory lock. A restart would either do nothing or fail. A pending SIGKILL or `PF_EXITING` therefore counts as a third state, which is waited for on the pidfd. The state letter is not enough: the main thread is a zombie while others still run.

**Ports.** Probing a port and passing its number leaves a window for another cluster. A port that the kernel assigns lies in the ephemeral range, where an outgoing connection can take it while the node is down. The command binds a random port below that range, and the node inherits the socket.

**Readiness.** Polling mount points and ports cannot tell slow from dead. Each member inherits a pipe and writes one line to it. If the member exits instead, the end of its log becomes the error.

**Isolation.** Firewall rules and network namespaces need privileges and outlive a crash, so the process drops its own traffic. One signal to isolate and another to heal would be wrong for a paused process, which receives pending signals in numeric order, and would give no acknowledgement. One signal makes the process read a request file, and it answers with a second file.

## Result

One run on 32 shared cores, at a load average of about 60, with 60 nodes and 300 mounts:

| Step | Seconds |
|---|---|
| First start, with 1,201 ranges | 2.4 |
| Stop | 0.7 |
| Restart | 2.8 |

An idle node had 47 MiB resident and a mount 30 MiB.
