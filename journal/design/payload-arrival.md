# Waiting for the writer's copy

A writer sends a payload to all three replicas at once. The leader's log entry is small, so it often reaches a follower
first. A follower that pulls too early sends the bytes over the network twice, exactly when the network is saturated. One
that waits too long for a lost copy stalls its range.

The options were compared by reasoning, and only the last was built.

| Option | Problem |
|---|---|
| A fixed timeout | Queueing under load takes seconds, and a lost copy may cost only a few hundred ms. No value satisfies both. |
| Wait while any bulk data arrives | On a busy node, a lost copy always costs the maximum wait. |
| One announcement before each copy | An extra message per copy, and a writer that dies afterwards still needs the long timeout. |
| **Repeated announcements while the copy is outstanding** | None for a prompt copy; 20 small messages per second for a queued one. |

`Send` announces a copy after 20 ms and then every 50 ms, on the request connection. `Acquire` waits until 200 ms after
its start or the last announcement, and 5 s at most. A local write in progress is always awaited. `Pull`, for catch-up,
skips the initial wait but honors announcements, because a slow third replica learns that an entry is committed while its
copy is still queued.

In virtual time, a copy queued for 2 s behind 512 MiB causes no pull, and a lost copy is pulled once after 200 ms. Without
the announcements the first test fails. `Exchange.GetStatistics` counts pulls, which should stay near zero without faults.
