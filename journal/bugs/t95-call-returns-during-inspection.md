# T95: an asynchronous request used a synchronous call that had returned

**Found by** an independent test of the mount, with one thread that mixes AIO and synchronous calls.

| Symptom | Rate |
|---|---|
| The mount stored file bytes in the buffer of a `pread` that had returned | Up to 640 of 1,000 rounds |
| An AIO write was committed with the length or the reused buffer of a `write` | Up to 58 of 24,000 |
| A `pread` of 3 MiB mixed two writes | 5 of 1,100 |

**Cause.** A request does not show whether it is asynchronous, so it can be taken for a part of the call in which its thread is blocked. Only that call's own requests keep it from returning. Each earlier fix checked once more that the call was in progress, which left a window after the check. The third symptom had another cause: the asynchronous request replaced or consumed the call's `splitCall`.

**Fix** (`callgate.go`). From before it inspects a thread until it has used the buffer, a request excludes the replies that can end a call of that thread. A reply counts until it has been written, because only that wakes the thread. Any read request within a call whose buffer has been filled repeats its part of that buffer.

With the gate alone, the test of the first symptom failed once in 60 runs. By the kernel's source, `task_current_syscall` still shows the call of a thread in `TASK_WAKING`. So a request that would use a buffer waits until `status` shows the thread asleep, and inspects it again.

An independent test found that the repetition gave an AIO read wrong bytes if the segments of a `preadv` overlap. See [T140](t140-overlapping-segments.md).

Requiring the exact length of the call's first request was not built. An asynchronous request can have that too.

**What remains**, by reading. A thread that blocks again between its last reply and its return still shows that call.

**Cost.** A synchronous call waits for the inspections of its thread's asynchronous requests. In three alternating runs on a busy machine, against 3bba8fd and so with other fixes, cached reads of 4 KiB went from 12,600–18,300/s to 11,600–16,100/s, and reads of 4 MiB from 114–137/s to 103–116/s.

**Tests.** `TestLongReadBesideAsynchronousReadIsOneSnapshot`, `TestWriteOutlastsTheInspectionOfItsThread`, `TestReadOutlastsAsynchronousReadThatHasFoundItsBuffer`. `TestAsynchronousReadNeverStoresToBufferOfReturnedCall` repeats the race, because `TASK_WAKING` cannot be forced.
