# N32: asynchronous writes took every background slot, and hung the mount

**Found by** an independent test of the mount: 256 AIO writes beside a dirty mapping, and one AIO append of 192 MiB from a mapping.

**Cause.** Asynchronous writes, writebacks and readahead share 128 slots. The writes held all of them, and waited for a refresh that needed a writeback, or for a page fault that needed readahead.

**Fix.** Readahead is synchronous, and needs no slot. If writes hold every slot and none has ended for 20 ms, one that waits for a refresh drops only its own pages and ends (`backgroundslots.go`). The kernel gives the slot to the writeback.

65,535 slots would also do, but the mount would then hold the data of every write in flight.

**Cost.** 20 ms for each writeback in that state.

**What remains.** If two mounts are in that state and wait for each other, the writes fail with `EIO` after their timeout.

**Test.** `TestAsynchronousWritesLeaveASlotForWriteback`.
