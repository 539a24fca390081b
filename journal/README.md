# Journal

Each entry records a decision or a bug as it was understood when it was written, with the options that failed. [The manual](../README.md#documentation) describes the present product, and [open work](open-work.md) has each target with its last measurement. The last column names the design that has since replaced all or most of an entry's mechanism.

## Design decisions and measurements

| Entry | Subject | Superseded by |
|---|---|---|
| [access-control-lists](design/access-control-lists.md) | POSIX ACLs |  |
| [access](design/access.md) | Tokens, credentials and revocation |  |
| [administrator-trial](design/administrator-trial.md) | A first deployment from the documentation alone |  |
| [append-batching](design/append-batching.md) | Appends that share a commit |  |
| [apply-lookups](design/apply-lookups.md) | Engine lookups during apply |  |
| [asynchronous-appends](design/asynchronous-appends.md) | Asynchronous appends |  |
| [asynchronous-write-stale-size](design/asynchronous-write-stale-size.md) | An asynchronous write left its own mount's cached size too low | [synchronous-requests](design/synchronous-requests.md) |
| [baseline](design/baseline.md) | The baseline |  |
| [bulk-populate](design/bulk-populate.md) | Creating 80 million files |  |
| [ca-replacement](design/ca-replacement.md) | Replacing the CA |  |
| [checkpoint-assembly](design/checkpoint-assembly.md) | The nodes of a log compute their fragments (built and removed) |  |
| [checks-across-machines](design/checks-across-machines.md) | The outside check runs on many machines without a common clock |  |
| [coalesced-records](design/coalesced-records.md) | Records that share a call |  |
| [coded-placement](design/coded-placement.md) | Placing coded ranges |  |
| [coded-verification](design/coded-verification.md) | Verifying erasure coding |  |
| [commands-through-a-mount](design/commands-through-a-mount.md) | Commands through a mount |  |
| [commit-path](design/commit-path.md) | Where a commit's time goes |  |
| [coordinator-step-down](design/coordinator-step-down.md) | A deposed coordinator releases its client at once |  |
| [copy-direct-io](design/copy-direct-io.md) | Direct I/O for the local side of `nereid cp` |  |
| [cost-of-the-fixes](design/cost-of-the-fixes.md) | What the bug fixes cost |  |
| [credit-wait-placement](design/credit-wait-placement.md) | Placing stripes by the waits for credits |  |
| [damaged-format-files](design/damaged-format-files.md) | A damaged format file stops a node for good |  |
| [data-at-scale](design/data-at-scale.md) | What limits the data paths on 60 nodes |  |
| [delegation-log](design/delegation-log.md) | The log of a delegation |  |
| [delegation-verification](design/delegation-verification.md) | Verifying write delegations |  |
| [delegations-under-load](design/delegations-under-load.md) | Delegations under load (G7, G8) |  |
| [directory-gossip](design/directory-gossip.md) | The directory is gossiped, with cursors and suspicions |  |
| [disk-cache](design/disk-cache.md) | The cache on a worker's disk |  |
| [drain-during-split](design/drain-during-split.md) | A drain returned while a member lacked bytes |  |
| [engine-corruption](design/engine-corruption.md) | Corruption of the engine |  |
| [engine-tuning](design/engine-tuning.md) | Engine tuning |  |
| [entry-caches](design/entry-caches.md) | Four caches of directory entries, behind one lookup |  |
| [erasure-coding](design/erasure-coding.md) | The speed of erasure-coded writes |  |
| [exactly-once](design/exactly-once.md) | One outcome table serves retries, aborts and heartbeats |  |
| [expiry-margin](design/expiry-margin.md) | Writers wait for the drop of many mapped pages (T138) |  |
| [explicit-restores](design/explicit-restores.md) | Explicit restores |  |
| [extent-map](design/extent-map.md) | An extent map with immutable sources |  |
| [extent-tombstones](design/extent-tombstones.md) | Tombstones inside an extent |  |
| [failure-detection](design/failure-detection.md) | Slow is not dead |  |
| [faults](design/faults.md) | Faults on the real binary |  |
| [file-locks](design/file-locks.md) | File locks are one key per inode, and the pin is the fence |  |
| [first-release-figures](design/first-release-figures.md) | The figures of the first release |  |
| [first-scale-runs](design/first-scale-runs.md) | The first runs on 60 nodes |  |
| [fuse-transport](design/fuse-transport.md) | The cost of a FUSE request |  |
| [garbage-collection](design/garbage-collection.md) | The garbage collector's target in nodes and mounts |  |
| [handoff-data](design/handoff-data.md) | The content of the handoff benchmark |  |
| [handoff-on-separate-machines](design/handoff-on-separate-machines.md) | The handoff on separate machines |  |
| [hard-disks](design/hard-disks.md) | Chunks on hard disks |  |
| [hot-reads](design/hot-reads.md) | Reads that wait for a busy node |  |
| [huge-page-buffers](design/huge-page-buffers.md) | Large buffers on huge pages |  |
| [immutable-files](design/immutable-files.md) | Immutable files and the page cache |  |
| [inline-threshold](design/inline-threshold.md) | The inline threshold |  |
| [kernel-cached-sizes](design/kernel-cached-sizes.md) | The kernel's cached file size | [size-cache](design/size-cache.md) |
| [kernel-caveats](design/kernel-caveats.md) | The caveats on names, listings and permissions |  |
| [kernel-entries](design/kernel-entries.md) | Entries cached in the kernel |  |
| [kernel-permissions](design/kernel-permissions.md) | Who checks permissions |  |
| [key-first-payloads](design/key-first-payloads.md) | Key first, bytes second |  |
| [key-groups](design/key-groups.md) | Keys are grouped, and ranges are intervals of groups |  |
| [large-write-cpu](design/large-write-cpu.md) | The floors of a large handoff on one machine |  |
| [large-write-limits](design/large-write-limits.md) | The limits of large writes and sequential reads |  |
| [large-write-steps](design/large-write-steps.md) | Shortening a large write |  |
| [late-prepares](design/late-prepares.md) | Late prepares |  |
| [load-placement](design/load-placement.md) | Splits and placement by load |  |
| [local-cluster](design/local-cluster.md) | Running a cluster on one machine without a supervisor |  |
| [lock-waiter-groups](design/lock-waiter-groups.md) | A waiter for several groups |  |
| [lost-majority](design/lost-majority.md) | Recovery from a lost majority |  |
| [many-mounts](design/many-mounts.md) | 2,000 real mounts reach 3,000 calls/s |  |
| [mapping-inode](design/mapping-inode.md) | A second inode for mappings |  |
| [metadata-paths](design/metadata-paths.md) | Lookups, stats and small files |  |
| [metadata-scale](design/metadata-scale.md) | What stopped metadata from scaling |  |
| [model-check](design/model-check.md) | Model check of the commit protocols |  |
| [mount-upkeep](design/mount-upkeep.md) | The upkeep of 2,000 mounts |  |
| [named-snapshots](design/named-snapshots.md) | Named snapshots in the store |  |
| [namespace-transactions](design/namespace-transactions.md) | Namespace calls are optimistic transactions over guessed values |  |
| [node-identity](design/node-identity.md) | Creating a cluster, and disks that are empty, old or copied |  |
| [node-ids](design/node-ids.md) | FUSE node IDs |  |
| [node-lifecycle](design/node-lifecycle.md) | Drain, restart and decommission |  |
| [node-pair-support](design/node-pair-support.md) | Leases and failure detection from node-pair support |  |
| [observability](design/observability.md) | Observability |  |
| [older-kernels](design/older-kernels.md) | Linux 6.1 |  |
| [one-directory](design/one-directory.md) | Creates in one directory, and a quiet client beside them |  |
| [one-mount-configuration](design/one-mount-configuration.md) | One configuration of the mount, and package fusedev |  |
| [ordinary-programs](design/ordinary-programs.md) | What ordinary programs pay in the mount |  |
| [outside-check](design/outside-check.md) | The outside check |  |
| [overload-at-scale](design/overload-at-scale.md) | 300 writes of 4 GB on separate machines |  |
| [page-cache](design/page-cache.md) | Mappings and the page cache | [mapping-inode](design/mapping-inode.md) |
| [page-copies-in-control-groups](design/page-copies-in-control-groups.md) | The page copies ignored the limit of a control group |  |
| [parallel-marker](design/parallel-marker.md) | A marker that syncs in parallel with the log |  |
| [payload-arrival](design/payload-arrival.md) | Waiting for the writer's copy |  |
| [payload-fan-out](design/payload-fan-out.md) | Who sends a payload to the followers |  |
| [payload-model](design/payload-model.md) | Model check of payload writes and moves |  |
| [payload-store](design/payload-store.md) | The payload store |  |
| [payload-sync-groups](design/payload-sync-groups.md) | One sync for the pieces of a write |  |
| [pinned-read-buffers](design/pinned-read-buffers.md) | An error for a read whose buffer an expiry has dropped (N16) |  |
| [pins-at-scale](design/pins-at-scale.md) | Pins take no distributed transaction |  |
| [placement-planner](design/placement-planner.md) | One stateless coordinator plans with a pure function |  |
| [planted-bugs](design/planted-bugs.md) | Planted bugs show what the simulation can find |  |
| [ported-fixes](design/ported-fixes.md) | Fixes from an abandoned branch |  |
| [provisional-holder](design/provisional-holder.md) | The provisional holder, and what else a large write costs |  |
| [race-detector](design/race-detector.md) | The race detector in CI |  |
| [range-merges](design/range-merges.md) | Merges of ranges |  |
| [read-cache](design/read-cache.md) | The cache of file bytes |  |
| [read-gate](design/read-gate.md) | How the read gate closes |  |
| [read-leases](design/read-leases.md) | Read leases |  |
| [read-path](design/read-path.md) | The cost of one read, and readahead |  |
| [real-tools](design/real-tools.md) | Real tools on the mount |  |
| [receiver-credits](design/receiver-credits.md) | Flow control from the receiver |  |
| [reclamation-epochs](design/reclamation-epochs.md) | An epoch orders opens and unlinks |  |
| [recoding](design/recoding.md) | Choosing a chunk's space, and changing it later |  |
| [replication-write-path](design/replication-write-path.md) | The write path of multi-Raft |  |
| [restored-disks](design/restored-disks.md) | Restored files and disk snapshots | [explicit-restores](design/explicit-restores.md) |
| [rpc-layer](design/rpc-layer.md) | The RPC layer |  |
| [second-release-figures](design/second-release-figures.md) | The figures of the second release |  |
| [simulation](design/simulation.md) | The simulation runs the production code on a patched Go runtime |  |
| [size-cache](design/size-cache.md) | The cached size without inflation |  |
| [small-file-reads](design/small-file-reads.md) | One round trip for a small file |  |
| [small-holes](design/small-holes.md) | A rewrite fills small holes |  |
| [small-write-floors](design/small-write-floors.md) | The floors of small writes |  |
| [small-write-latency](design/small-write-latency.md) | The latency of one small write |  |
| [snapshot-access](design/snapshot-access.md) | Access to snapshots |  |
| [snapshots-and-truncation](design/snapshots-and-truncation.md) | Snapshots, truncation and replica removal |  |
| [soak-link-faults](design/soak-link-faults.md) | Cutting single links in the soak |  |
| [space-and-failure-domains](design/space-and-failure-domains.md) | Reported space and failure domains |  |
| [spilled-page-copies](design/spilled-page-copies.md) | Page copies above the memory limit (N16) |  |
| [splice-of-growing-file](design/splice-of-growing-file.md) | K14: a splice of a growing file can end in zeros |  |
| [stale-followers](design/stale-followers.md) | Why the handoff was slow on a used cluster |  |
| [stream-cost](design/stream-cost.md) | The cost of a delegated write |  |
| [stripe-relocation](design/stripe-relocation.md) | Stripe relocation |  |
| [structure-split](design/structure-split.md) | Splitting large types and removing copies |  |
| [synchronous-requests](design/synchronous-requests.md) | Synchronous and large requests |  |
| [test-changes](design/test-changes.md) | Tests that changed after they failed |  |
| [tls-record-layer](design/tls-record-layer.md) | A TLS record layer and a cipher of our own (rejected) |  |
| [transaction-overwrites](design/transaction-overwrites.md) | Overwrites use up a transaction's 16,384 intervals |  |
| [tree-copy](design/tree-copy.md) | Copying and removing trees |  |
| [unknown-content](design/unknown-content.md) | Commands of a later version |  |
| [usage-and-quotas](design/usage-and-quotas.md) | Usage and quotas |  |
| [versions-on-demand](design/versions-on-demand.md) | Superseded versions are kept on demand |  |
| [where-the-time-goes](design/where-the-time-goes.md) | Where the time of a handoff goes |  |
| [whole-call-atomicity](design/whole-call-atomicity.md) | Whole-call atomicity in the mount |  |
| [write-ahead-log](design/write-ahead-log.md) | The engine's own write-ahead log, and admission |  |
| [write-counter](design/write-counter.md) | Detecting a restored disk |  |
| [write-delegations](design/write-delegations.md) | Write delegations |  |
| [write-stalls](design/write-stalls.md) | Stalls of over 2 s in the soak |  |
| [writer-leases](design/writer-leases.md) | Leases for a writer |  |
| [progress](design/progress.md) | What a waiting call counts as progress |  |
| [promise-verdicts](design/promise-verdicts.md) | Each promise against recorded calls |  |

## Bugs

| Entry | Subject | Superseded by |
|---|---|---|
| [g3-g4-wrong-reports](bugs/g3-g4-wrong-reports.md) | G3 and G4: wrong answers of `top` and `status` |  |
| [g12-two-definitions-of-lost](bugs/g12-two-definitions-of-lost.md) | G12: `status` and `node recover` disagree on which node is lost |  |
| [k1-unreadable-append-flags](bugs/k1-unreadable-append-flags.md) | K1, K2: `RWF_APPEND` was taken for an overwrite |  |
| [k3-rollback-after-probe](bugs/k3-rollback-after-probe.md) | K3: a rollback was taken for another thread's `ftruncate` |  |
| [k3-rollback-truncates-appends](bugs/k3-rollback-truncates-appends.md) | K3: a failed asynchronous write truncated other mounts' appends |  |
| [k4-registered-file-position](bugs/k4-registered-file-position.md) | K4: io_uring calls at offset -1 on a registered file repeated one position | [synchronous-requests](design/synchronous-requests.md) |
| [k5-machine-snapshots](bugs/k5-machine-snapshots.md) | K5: a snapshot of a whole machine |  |
| [k6-no-birth-times](bugs/k6-no-birth-times.md) | K6: a restore on a filesystem without birth times |  |
| [k7-fence-after-rollback](bugs/k7-fence-after-rollback.md) | K7: a fence after an undetected rollback |  |
| [k8-k18-k19-k20-open-limits](bugs/k8-k18-k19-k20-open-limits.md) | K8, K18 to K20: what stays open, and why |  |
| [k9-bind-mounts](bugs/k9-bind-mounts.md) | K9: a remote rename detached bind mounts |  |
| [k13-short-read-in-outage](bugs/k13-short-read-in-outage.md) | K13, N37: a large read returned a short count |  |
| [k14-presumed-sizes](bugs/k14-presumed-sizes.md) | K14 and K15: what the mount cannot observe or prevent in the kernel |  |
| [k16-former-parent](bugs/k16-former-parent.md) | K16: `..` led to the former parent of a moved directory |  |
| [k17-frozen-machine](bugs/k17-frozen-machine.md) | K17: a frozen machine applies a change twice |  |
| [k21-inflated-size-of-tailed-file](bugs/k21-inflated-size-of-tailed-file.md) | K21: `FIONREAD` and `AT_STATX_DONT_SYNC` gave 2^62 for a tailed file | [size-cache](design/size-cache.md) |
| [k22-early-enospc](bugs/k22-early-enospc.md) | K22: ENOSPC while `df` offers space |  |
| [k23-lost-nodes-return](bugs/k23-lost-nodes-return.md) | K23: lost nodes that reach only each other |  |
| [k24-unexplained-failures](bugs/k24-unexplained-failures.md) | K24: unexplained failures of the soak and the simulation |  |
| [k25-panic-after-single-delete](bugs/k25-panic-after-single-delete.md) | K25: a corrupt block panics a compaction |  |
| [k26-close-waits-per-descriptor](bugs/k26-close-waits-per-descriptor.md) | K26: in an outage, `close` waited 25 s for each descriptor |  |
| [k27-leader-change-restarts-wait](bugs/k27-leader-change-restarts-wait.md) | K27: a new leader restarts the wait for a dead mount |  |
| [k29-n48-starvation](bugs/k29-n48-starvation.md) | K29, N48: a distant client's transactions starve |  |
| [k30-memory-of-blocked-reads](bugs/k30-memory-of-blocked-reads.md) | K30: the memory of blocked reads had no bound |  |
| [k31-unbounded-truncation](bugs/k31-unbounded-truncation.md) | K31: one apply removes every extent of a truncation |  |
| [k32-repeated-write-keeps-disks-full](bugs/k32-repeated-write-keeps-disks-full.md) | K32: a repeated large write kept the disks full |  |
| [k34-overload](bugs/k34-overload.md) | K34: overload looks like a failure | [failure-detection](design/failure-detection.md) |
| [k35-deadlocks-of-record-locks](bugs/k35-deadlocks-of-record-locks.md) | K35: deadlocks of POSIX locks gave no `EDEADLK` |  |
| [k36-repair-leaves-damage](bugs/k36-repair-leaves-damage.md) | K36: `fsck --repair` leaves cycles and lost files' chunks |  |
| [k37-repair-message](bugs/k37-repair-message.md) | K37: "the store cannot be repaired" before a repair |  |
| [k37-resume-message](bugs/k37-resume-message.md) | K37: `node resume` misnamed a range without a leader |  |
| [k38-change-after-remote-chmod](bugs/k38-change-after-remote-chmod.md) | K38: an uninspectable caller's change committed after a remote `chmod` |  |
| [k39-revocation](bugs/k39-revocation.md) | K39: the limits of a revocation |  |
| [k40-k41-intermittent-disk-tests](bugs/k40-k41-intermittent-disk-tests.md) | K40, K41: intermittent failures of the disk tests |  |
| [k42-race-step-ignores-failures](bugs/k42-race-step-ignores-failures.md) | K42: `make race` passed with failed tests |  |
| [k43-weakened-checks](bugs/k43-weakened-checks.md) | K43: weakened checks |  |
| [k44-full-size-untested](bugs/k44-full-size-untested.md) | K44: the design's full size has never run |  |
| [k46-intermittent-tests](bugs/k46-intermittent-tests.md) | K46: tests that failed now and then |  |
| [lost-lock-of-shared-memory](bugs/lost-lock-of-shared-memory.md) | LMDB kept committing after its mount had lost its lock |  |
| [n1-entries-exceed-log-record](bugs/n1-entries-exceed-log-record.md) | N1: committed entries that no replica can apply |  |
| [n2-wrong-clock-stays](bugs/n2-wrong-clock-stays.md) | N2: a wrong wall clock stays in the cluster |  |
| [n3-request-moves-clock](bugs/n3-request-moves-clock.md) | N3: one request disables the cluster |  |
| [n4-checkpoints-exhaust-reserve](bugs/n4-checkpoints-exhaust-reserve.md) | N4: streams of small writes used up the reserve |  |
| [n5-restore-reuses-inodes](bugs/n5-restore-reuses-inodes.md) | N5: a restore of the cluster reuses inode numbers |  |
| [n6-mixed-restores](bugs/n6-mixed-restores.md) | N6: an engine and file bytes from different times |  |
| [n7-recovery-frees-chunks](bugs/n7-recovery-frees-chunks.md) | N7: `node recover` frees intact chunks |  |
| [n8-copy-waits-for-replaced-peer](bugs/n8-copy-waits-for-replaced-peer.md) | N8: a moved node waits for a peer that has left |  |
| [n8-healthy-without-redundancy](bugs/n8-healthy-without-redundancy.md) | N8: `status` was healthy while replicas were missing |  |
| [n9-decommissioned-node-rejoins](bugs/n9-decommissioned-node-rejoins.md) | N9: a node rejoined as serving during its decommission |  |
| [n10-leased-read-panics](bugs/n10-leased-read-panics.md) | N10: a read-only request panics the leader |  |
| [n11-remove-all-follows-symlink](bugs/n11-remove-all-follows-symlink.md) | N11: `RemoveAll` followed a symbolic link |  |
| [n12-begin-write-zeroes-bytes](bugs/n12-begin-write-zeroes-bytes.md) | N12: a `BeginWrite` commit zeroed another client's bytes |  |
| [n13-trailing-slash](bugs/n13-trailing-slash.md) | N13: the Go client ignored a trailing slash |  |
| [n14-copy-not-durable](bugs/n14-copy-not-durable.md) | N14: the local destination of `cp` was not durable |  |
| [n15-writeback-zeroes-appends](bugs/n15-writeback-zeroes-appends.md) | N15: a writeback replaced confirmed appends with zeros | [mapping-inode](design/mapping-inode.md) |
| [n16-read-into-mapping](bugs/n16-read-into-mapping.md) | N16: bytes that `read` put into a shared mapping were lost | [mapping-inode](design/mapping-inode.md) |
| [n17-truncation-loses-stores](bugs/n17-truncation-loses-stores.md) | N17: one process lost its stores after `ftruncate` | [mapping-inode](design/mapping-inode.md) |
| [n18-append-after-failed-append](bugs/n18-append-after-failed-append.md) | N18: after a failed append, the next one overwrote other mounts' appends |  |
| [n19-lock-fence](bugs/n19-lock-fence.md) | N19: a process that had lost its lock still changed the file |  |
| [n20-close-after-lost-stores](bugs/n20-close-after-lost-stores.md) | N20 and K10: `close` and an unlock succeeded although stores were lost |  |
| [n21-copy-range-loses-stores](bugs/n21-copy-range-loses-stores.md) | N21: `copy_file_range` undid stores to other bytes of a page | [mapping-inode](design/mapping-inode.md) |
| [n22-appenders-split-mappings](bugs/n22-appenders-split-mappings.md) | N22: `O_APPEND` opens split the mappings of one name |  |
| [n23-unlock-skips-writeback](bugs/n23-unlock-skips-writeback.md) | N23: an unlock skipped the writeback |  |
| [n24-lmdb-two-mounts](bugs/n24-lmdb-two-mounts.md) | N24: LMDB writers on two mounts lost commits |  |
| [n25-overwrite-taken-for-pwrite](bugs/n25-overwrite-taken-for-pwrite.md) | N25: an AIO overwrite was taken for its thread's later `pwrite` |  |
| [n25-wrong-submission](bugs/n25-wrong-submission.md) | N25: asynchronous requests were matched to the wrong submission |  |
| [n26-short-committed-append](bugs/n26-short-committed-append.md) | N26: a committed append returned a short count |  |
| [n27-transaction-partial-writes](bugs/n27-transaction-partial-writes.md) | N27: a transaction committed part of a write, and `posix_fallocate` zeroed its bytes |  |
| [n28-deferred-durability-removed](bugs/n28-deferred-durability-removed.md) | N28, N29, N39, K11: `--defer-durability` is removed |  |
| [n30-mmap-during-write](bugs/n30-mmap-during-write.md) | N30: `mmap` during another thread's `pwrite` hung for good | [mapping-inode](design/mapping-inode.md) |
| [n31-truncation-deadlock](bugs/n31-truncation-deadlock.md) | N31 and N36: a truncation deadlocked with a dirty page, or failed a page read | [mapping-inode](design/mapping-inode.md) |
| [n32-background-slots](bugs/n32-background-slots.md) | N32: asynchronous writes took every background slot, and hung the mount | [synchronous-requests](design/synchronous-requests.md) |
| [n33-thread-exhaustion](bugs/n33-thread-exhaustion.md) | N33: a mount with many open files aborted at Go's thread limit |  |
| [n35-cut-off-mount-stale-cache](bugs/n35-cut-off-mount-stale-cache.md) | N34, N35, K12 and K45: an expired cache was not safe in time | [size-cache](design/size-cache.md) |
| [n36-splice-beside-fallocate](bugs/n36-splice-beside-fallocate.md) | N36: a splice beside `fallocate` gave `EIO` after a short outage |  |
| [n38-mapped-array-timeout](bugs/n38-mapped-array-timeout.md) | N38: mounts that filled one mapped array got `EIO` |  |
| [n40-unlinked-fifo](bugs/n40-unlinked-fifo.md) | N40: an open FIFO or `O_PATH` descriptor went stale after its unlink |  |
| [n41-getcwd-after-local-rename](bugs/n41-getcwd-after-local-rename.md) | N41: `getcwd` failed after a rename on the same mount |  |
| [n42-set-group-id-bit](bugs/n42-set-group-id-bit.md) | N42: some changes kept the set-group-ID bit |  |
| [n42-three-small-bugs](bugs/n42-three-small-bugs.md) | N42: a stale 32-bit `stat64`, a kept set-group-ID bit, and a slow exit |  |
| [n43-n44-cut-links](bugs/n43-n44-cut-links.md) | N43, N44, T8: one cut link fails calls and repairs |  |
| [n45-large-packets](bugs/n45-large-packets.md) | N45: a node whose link drops large packets keeps its ranges |  |
| [n45-stalled-drive](bugs/n45-stalled-drive.md) | N45: a stalled data drive fails reads |  |
| [n45-status-with-stalled-drive](bugs/n45-status-with-stalled-drive.md) | N45: `status` was healthy while a data drive stalled |  |
| [n46-healthy-without-majority](bugs/n46-healthy-without-majority.md) | N46: `status` was healthy without a majority |  |
| [n47-waits-and-holds](bugs/n47-waits-and-holds.md) | N47: one client's idle waits or open listings fail others' calls |  |
| [n49-k33-locks-of-dead-clients](bugs/n49-k33-locks-of-dead-clients.md) | N49, K33: a dead mount's locks outlast 15 s |  |
| [n50-renewal-ignores-replaced-nodes](bugs/n50-renewal-ignores-replaced-nodes.md) | N50: a renewal used only the nodes of the last one |  |
| [n51-stale-store-blocks-refill](bugs/n51-stale-store-blocks-refill.md) | N51: a stale store blocks the refill |  |
| [n52-unreadable-sector](bugs/n52-unreadable-sector.md) | N52: an unreadable sector is not repaired |  |
| [n53-recovery-with-lost-rows](bugs/n53-recovery-with-lost-rows.md) | N53: `node recover` and ranges with lost rows |  |
| [n54-unsafe-failure-domains](bugs/n54-unsafe-failure-domains.md) | N54: placement did not survive one of three failure domains |  |
| [n55-move-after-drain](bugs/n55-move-after-drain.md) | N55: a move made a drained node a voter |  |
| [n56-dead-drive](bugs/n56-dead-drive.md) | N56: a dead drive stays healthy |  |
| [n57-decommissions-hang](bugs/n57-decommissions-hang.md) | N57: decommissions that never returned |  |
| [n58-fsck-waits-for-lost-chunks](bugs/n58-fsck-waits-for-lost-chunks.md) | N58: `fsck` waits for each lost chunk |  |
| [n59-repeated-join](bugs/n59-repeated-join.md) | N59: a repeated `join` left the machine unusable |  |
| [n60-restart-lost-node-alert](bugs/n60-restart-lost-node-alert.md) | N60: `restart`, a forgotten node, and a missing alert |  |
| [n61-status-page](bugs/n61-status-page.md) | N61: the status page showed unknown values as zero |  |
| [n62-read-only-affects-others](bugs/n62-read-only-affects-others.md) | N62: a read-only credential affects other clients |  |
| [n63-clients-exhaust-memory](bugs/n63-clients-exhaust-memory.md) | N63: clients without write access exhaust a node's memory |  |
| [n64-token-file-mode](bugs/n64-token-file-mode.md) | N64: a token file was readable by all |  |
| [n65-wait-and-timeout](bugs/n65-wait-and-timeout.md) | N65: `wait` failed or spun, and `timeout` was capped |  |
| [n66-client-deviations](bugs/n66-client-deviations.md) | N66: the Go client departed from its manual |  |
| [n67-copy-destinations](bugs/n67-copy-destinations.md) | N67: `cp` mishandled special destinations and SIGHUP |  |
| [t7-groups-after-remote-chown](bugs/t7-groups-after-remote-chown.md) | T7: an uninspectable caller lost its groups after a remote `chown` |  |
| [t9-blocked-reader](bugs/t9-blocked-reader.md) | T9: a reader with a blocked page read fails other mounts' writes |  |
| [t10-budgets-in-an-outage](bugs/t10-budgets-in-an-outage.md) | T10: calls to an unavailable range stall a mount's other calls |  |
| [t11-outage-aborts-transactions](bugs/t11-outage-aborts-transactions.md) | T11: an outage of 16 s aborts open transactions |  |
| [t12-saturated-link](bugs/t12-saturated-link.md) | T12: parallel writes time out on a saturated link |  |
| [t13-full-follower-blocks-majority](bugs/t13-full-follower-blocks-majority.md) | T13: a full follower did not count toward a majority |  |
| [t14-added-drive-domain](bugs/t14-added-drive-domain.md) | T14: an added drive got another failure domain |  |
| [t15-added-engine-directory](bugs/t15-added-engine-directory.md) | T15: `--engine-directory` stopped the existing drives |  |
| [t16-server-credential](bugs/t16-server-credential.md) | T16: retiring a server's first drive stopped its commands |  |
| [t17-automount-deadlock](bugs/t17-automount-deadlock.md) | T17: `mount.nereid` deadlocked under an automounter |  |
| [t18-remount-exposes-local-directory](bugs/t18-remount-exposes-local-directory.md) | T18: a remount exposed the local directory | [one-mount-configuration](design/one-mount-configuration.md) |
| [t19-copy-joins-its-original](bugs/t19-copy-joins-its-original.md) | T19: a restored backup joins its original |  |
| [t20-unreferenced-chunks](bugs/t20-unreferenced-chunks.md) | T20: chunks of no file stayed after a recovery |  |
| [t21-closed-log-pipe](bugs/t21-closed-log-pipe.md) | T21: nodes and mounts died with the reader of their log |  |
| [t23-k28-timeouts-add-up](bugs/t23-k28-timeouts-add-up.md) | T23, K28: in an outage, queued calls failed one after another |  |
| [t24-truncation-in-outage](bugs/t24-truncation-in-outage.md) | T24: a truncation with a dirty page gave `EIO` in a short outage | [mapping-inode](design/mapping-inode.md) |
| [t25-append-gives-eintr](bugs/t25-append-gives-eintr.md) | T25: an append gave `EINTR` after an outage | [size-cache](design/size-cache.md) |
| [t26-killed-mount-never-exits](bugs/t26-killed-mount-never-exits.md) | T26: a killed mount never exited, and its callers hung |  |
| [t27-scattered-stores-stall](bugs/t27-scattered-stores-stall.md) | T27: stores to many separate pages on two mounts gave `EIO` |  |
| [t28-open-waits-for-refresh](bugs/t28-open-waits-for-refresh.md) | T28: `open` blocked for over 30 s on a slow link |  |
| [t29-slow-link](bugs/t29-slow-link.md) | T29: a read on a slow link gives EIO |  |
| [t30-truncation-waits-for-page-read](bugs/t30-truncation-waits-for-page-read.md) | T30: one `ftruncate` waited for 30 s |  |
| [t31-added-node-retires-restored-cluster](bugs/t31-added-node-retires-restored-cluster.md) | T31: a node that joined after a backup destroyed the restored cluster | [explicit-restores](design/explicit-restores.md) |
| [t32-replaced-disk-admits-revoked](bugs/t32-replaced-disk-admits-revoked.md) | T32: a node with a replaced disk admitted revoked credentials |  |
| [t33-recovery-after-disk-replacement](bugs/t33-recovery-after-disk-replacement.md) | T33: a replaced disk blocked a later recovery |  |
| [t34-start-timeout](bugs/t34-start-timeout.md) | T34: the units' start timeout ended a verification |  |
| [t35-interrupted-restart](bugs/t35-interrupted-restart.md) | T35: an interrupted `node restart --all` could not be repeated |  |
| [t36-truncation-stalls-writers](bugs/t36-truncation-stalls-writers.md) | T36: a truncation stalls the writers of other mounts for 1 s |  |
| [t37-exec-with-outstanding-aio](bugs/t37-exec-with-outstanding-aio.md) | T37: `execve` with an outstanding AIO request hung for good | [synchronous-requests](design/synchronous-requests.md) |
| [t38-settle-deletes-committed-bytes](bugs/t38-settle-deletes-committed-bytes.md) | T38: maintenance deletes the bytes of a committed transaction |  |
| [t39-commit-after-recovery](bugs/t39-commit-after-recovery.md) | T39: a transaction commits after a recovery without its bytes |  |
| [t40-recovery-blocks-decommission](bugs/t40-recovery-blocks-decommission.md) | T40: a recovered range never became empty |  |
| [t41-lost-extents-read-as-zeros](bugs/t41-lost-extents-read-as-zeros.md) | T41: lost extents read as zeros |  |
| [t42-zeros-without-own-call](bugs/t42-zeros-without-own-call.md) | T42: a mount that could not open its nodes kept a size too high | [one-mount-configuration](design/one-mount-configuration.md) |
| [t43-empty-core-dump](bugs/t43-empty-core-dump.md) | T43: the core dump of a process with an io_uring was empty | [synchronous-requests](design/synchronous-requests.md) |
| [t44-append-limited-by-stale-size](bugs/t44-append-limited-by-stale-size.md) | T44: `RLIMIT_FSIZE` applied to an outdated size |  |
| [t45-writeback-undoes-later-call](bugs/t45-writeback-undoes-later-call.md) | T45: an earlier store undid `futimens` and a transaction |  |
| [t46-replacement-of-propagated-mount](bugs/t46-replacement-of-propagated-mount.md) | T46: the replacement of a propagated mount exposed the local directory |  |
| [t47-overwrite-lost-in-append](bugs/t47-overwrite-lost-in-append.md) | T47: an AIO overwrite was lost during its thread's large append |  |
| [t48-rename-with-bind-mount](bugs/t48-rename-with-bind-mount.md) | T48: the rename of a remotely moved directory with a bind mount kept failing |  |
| [t49-upgrade-on-full-disk](bugs/t49-upgrade-on-full-disk.md) | T49: an upgrade on a full disk exited |  |
| [t50-fsck-outlasts-outage](bugs/t50-fsck-outlasts-outage.md) | T50: `fsck` ran on after its cluster had stopped |  |
| [t52-write-refused-after-fstat](bugs/t52-write-refused-after-fstat.md) | T52: `fstat` did not end the refusal of a write |  |
| [t53-stalled-mount-loses-stores](bugs/t53-stalled-mount-loses-stores.md) | T53: a stalled mount lost stores to the end of a growing file |  |
| [t54-restored-node-stops-cluster](bugs/t54-restored-node-stops-cluster.md) | T54: one restored node stops a running cluster | [explicit-restores](design/explicit-restores.md) |
| [t55-copies-wait-for-replaced-disk](bugs/t55-copies-wait-for-replaced-disk.md) | T55: copies waited for a disk that had been replaced |  |
| [t56-expiry-deadlocks-page-fault](bugs/t56-expiry-deadlocks-page-fault.md) | T56: an outage of 2 s deadlocked a page fault with the expiry |  |
| [t57-munmap-precedes-remote-refresh](bugs/t57-munmap-precedes-remote-refresh.md) | T57: `munmap` returns before another mount's mapping shows its stores |  |
| [t60-commit-undoes-later-write](bugs/t60-commit-undoes-later-write.md) | T60: a commit undid a later write through its descriptor |  |
| [t61-copy-to-descriptor](bugs/t61-copy-to-descriptor.md) | T61: `nereid cp` to `/dev/fd/3` replaced the descriptor's file |  |
| [t62-late-append-fails-early](bugs/t62-late-append-fails-early.md) | T62: an append that began late in an outage failed without waiting |  |
| [t63-mount-caps-timeout](bugs/t63-mount-caps-timeout.md) | T63: a mount ignored a `timeout` above 30 s |  |
| [t64-returning-nodes-lack-space](bugs/t64-returning-nodes-lack-space.md) | T64: nodes that returned after a recovery lacked the space to hand over their chunks |  |
| [t65-open-transaction-blocks-decommission](bugs/t65-open-transaction-blocks-decommission.md) | T65: an open transaction blocked a decommission |  |
| [t66-draining-tunnel](bugs/t66-draining-tunnel.md) | T66: a tunnel that is being replaced stalls calls for 5 s |  |
| [t67-sole-voter-discards-cluster](bugs/t67-sole-voter-discards-cluster.md) | T67: the backup of a sole voter discarded its running peers | [explicit-restores](design/explicit-restores.md) |
| [t68-lost-node-at-new-address](bugs/t68-lost-node-at-new-address.md) | T68: the backup of a lost node exited at a new address |  |
| [t69-restored-founders-stop-successors](bugs/t69-restored-founders-stop-successors.md) | T69: the backups of decommissioned nodes stopped their successors | [explicit-restores](design/explicit-restores.md) |
| [t80-splice-delays-raise](bugs/t80-splice-delays-raise.md) | T80: an AIO write gave ESTALE after another thread's `sendfile` | [size-cache](design/size-cache.md) |
| [t81-old-copy-retires-its-original](bugs/t81-old-copy-retires-its-original.md) | T81: an old copy made its original give up its store | [explicit-restores](design/explicit-restores.md) |
| [t82-reconnection-shortens-file](bugs/t82-reconnection-shortens-file.md) | T82: after a partition, `sendfile` ended before acknowledged bytes | [size-cache](design/size-cache.md) |
| [t83-append-gives-efbig](bugs/t83-append-gives-efbig.md) | T83: an uninspectable `RWF_APPEND` gave `EFBIG` in an outage | [size-cache](design/size-cache.md) |
| [t84-distant-session-group](bugs/t84-distant-session-group.md) | T84: a distant session group stays unavailable after its outage |  |
| [t85-copy-refused-without-mapping](bugs/t85-copy-refused-without-mapping.md) | T85: an uninspectable caller's copy was refused although nothing was mapped | [mapping-inode](design/mapping-inode.md) |
| [t86-second-rollback-undetected](bugs/t86-second-rollback-undetected.md) | T86: a second rollback to the same snapshot lost acknowledged writes | [explicit-restores](design/explicit-restores.md) |
| [t87-slow-truncation-exposes-zeros](bugs/t87-slow-truncation-exposes-zeros.md) | T87: a splice during a slow truncation ended in zeros |  |
| [t88-closed-reader-keeps-size](bugs/t88-closed-reader-keeps-size.md) | T88: an uninspectable writer got `ESTALE` for good after a remote truncation |  |
| [t89-polled-page-stays-mapped](bugs/t89-polled-page-stays-mapped.md) | T89: a cut-off mount left a polled page mapped |  |
| [t90-late-raise-exposes-zeros](bugs/t90-late-raise-exposes-zeros.md) | T90: an append after a remote truncation made a splice end in zeros |  |
| [t91-own-open-breaks-file-lease](bugs/t91-own-open-breaks-file-lease.md) | T91: the mount's own open breaks a program's file lease |  |
| [t93-appenders-detach-bind-mount](bugs/t93-appenders-detach-bind-mount.md) | T93: a second appender detached the bind mount on a file |  |
| [t94-mmap-behind-deep-queue](bugs/t94-mmap-behind-deep-queue.md) | T94: `mmap` of a dirty file deadlocked with a deep io_uring queue | [one-mount-configuration](design/one-mount-configuration.md) |
| [t95-call-returns-during-inspection](bugs/t95-call-returns-during-inspection.md) | T95: an asynchronous request used a synchronous call that had returned | [synchronous-requests](design/synchronous-requests.md) |
| [t96-name-with-two-inodes](bugs/t96-name-with-two-inodes.md) | T96: a racing `stat` gave one name two kernel inodes |  |
| [t97-ring-truncation-deadlock](bugs/t97-ring-truncation-deadlock.md) | T97: an io_uring truncation deadlocked with `mmap` | [synchronous-requests](design/synchronous-requests.md) |
| [t98-hidden-position-use](bugs/t98-hidden-position-use.md) | T98: io_uring calls at offset -1 still reused a position | [synchronous-requests](design/synchronous-requests.md) |
| [t99-retired-store-trusts-survey](bugs/t99-retired-store-trusts-survey.md) | T99: a retired store gave up the last good part of a chunk | [explicit-restores](design/explicit-restores.md) |
| [t100-status-counts-voter-without-space](bugs/t100-status-counts-voter-without-space.md) | T100: `status` counted a voter that lacked the space to catch up |  |
| [t101-full-nodes-take-no-replica](bugs/t101-full-nodes-take-no-replica.md) | T101: ranges stayed under-replicated on nearly full nodes |  |
| [t102-full-disks-end-fsck](bugs/t102-full-disks-end-fsck.md) | T102: `fsck` loses its snapshot on full disks |  |
| [t105-later-node-deletes-restored-chunks](bugs/t105-later-node-deletes-restored-chunks.md) | T105: a later node deleted chunks of the restored cluster | [explicit-restores](design/explicit-restores.md) |
| [t106-epochs-miss-discarded-starts](bugs/t106-epochs-miss-discarded-starts.md) | T106: a later node destroyed the restored cluster despite the epochs | [explicit-restores](design/explicit-restores.md) |
| [t107-later-node-retires-rolled-back-cluster](bugs/t107-later-node-retires-rolled-back-cluster.md) | T107: a later node destroyed a cluster that was rolled back unnoticed | [explicit-restores](design/explicit-restores.md) |
| [t108-restart-refused](bugs/t108-restart-refused.md) | T108: a drain was refused although every node ran |  |
| [t111-old-mounts-collect-garbage](bugs/t111-old-mounts-collect-garbage.md) | T111: old mounts collected garbage without pause |  |
| [t112-lookups-scan-proc](bugs/t112-lookups-scan-proc.md) | T112: lookups scanned `/proc` under their directory's lock |  |
| [t113-slow-node-keeps-leading](bugs/t113-slow-node-keeps-leading.md) | T113: a node with a slow link keeps its ranges | [failure-detection](design/failure-detection.md) |
| [t117-torn-append-on-local-filesystem](bugs/t117-torn-append-on-local-filesystem.md) | T117: a test expected atomic appends of a local filesystem |  |
| [t118-lmdb-without-claim](bugs/t118-lmdb-without-claim.md) | T118: LMDB on two mounts still lost commits |  |
| [t119-false-unreadable-chunks](bugs/t119-false-unreadable-chunks.md) | T119: `status` reported intact chunks as unreadable |  |
| [t135-calls-after-close](bugs/t135-calls-after-close.md) | T135: calls on a closed Go client took 25 s to fail |  |
| [t136-engine-device-alerts](bugs/t136-engine-device-alerts.md) | T136: no alert fired for a full engine device |  |
| [t137-refused-ring-call-hangs](bugs/t137-refused-ring-call-hangs.md) | T137: a refused io_uring call never completed on Linux 6.1 | [synchronous-requests](design/synchronous-requests.md) |
| [t138-many-dirty-files](bugs/t138-many-dirty-files.md) | T138: a cut-off mount with hundreds of dirty files shows stale pages |  |
| [t139-slow-reader-fails-writers](bugs/t139-slow-reader-fails-writers.md) | T139: a reader on a slow link failed other mounts' appends |  |
| [t140-overlapping-segments](bugs/t140-overlapping-segments.md) | T140, T141: an AIO read beside a `preadv` with overlapping segments |  |
| [t146-retired-stores-deleted](bugs/t146-retired-stores-deleted.md) | T146: one later node made the restored ones delete their stores | [explicit-restores](design/explicit-restores.md) |
| [t147-refused-recovery-declares-nodes-lost](bugs/t147-refused-recovery-declares-nodes-lost.md) | T147: a recovery that could not begin had already declared nodes lost | [explicit-restores](design/explicit-restores.md) |
| [t150-detected-rollback-votes](bugs/t150-detected-rollback-votes.md) | T150: a node whose rollback had been detected still voted | [explicit-restores](design/explicit-restores.md) |
| [t151-snapshots-exclude-starting-successors](bugs/t151-snapshots-exclude-starting-successors.md) | T151: old snapshots excluded the current cluster while it started | [explicit-restores](design/explicit-restores.md) |
| [t152-log-appends-during-restore](bugs/t152-log-appends-during-restore.md) | T152: later nodes acknowledged delegated writes during a restore | [explicit-restores](design/explicit-restores.md) |
| [t153-later-node-suspends-rolled-back-majority](bugs/t153-later-node-suspends-rolled-back-majority.md) | T153: a brief start of a later node suspended a rolled-back majority | [explicit-restores](design/explicit-restores.md) |
| [t160-recovery-deletes-retired-stores](bugs/t160-recovery-deletes-retired-stores.md) | T160: the advised recovery deleted the only intact stores | [explicit-restores](design/explicit-restores.md) |
| [t161-expiry-acknowledges-during-lowering](bugs/t161-expiry-acknowledges-during-lowering.md) | T161: after a slow link, `sendfile` ended before acknowledged appends |  |
| [t162-outdated-lowering-stalls-appends](bugs/t162-outdated-lowering-stalls-appends.md) | T162: an append and a page fault blocked each other for many seconds |  |
| [t164-starved-readers-delay-expiry](bugs/t164-starved-readers-delay-expiry.md) | T164: jobs that waited for a processor kept an old size in use |  |
| [t165-seek-misses-stores](bugs/t165-seek-misses-stores.md) | T165: `cp` copied zeros from a file with dirty mapped pages | [mapping-inode](design/mapping-inode.md) |
| [t174-first-call-at-file-position](bugs/t174-first-call-at-file-position.md) | T174: Node.js read wrong bytes and lost writes | [synchronous-requests](design/synchronous-requests.md) |
| [t175-overlapping-read-needs-temporary-space](bugs/t175-overlapping-read-needs-temporary-space.md) | T175: an overlapping read needs temporary space | [synchronous-requests](design/synchronous-requests.md) |
| [t184-rewrite-as-copies-fills-disks](bugs/t184-rewrite-as-copies-fills-disks.md) | T184: the rewrite of coded chunks as copies filled the disks |  |
| [t194-leadership-cycle](bugs/t194-leadership-cycle.md) | T194: drained voters transferred leadership in a cycle |  |
| [t195-diverged-stores-deleted](bugs/t195-diverged-stores-deleted.md) | T195: nodes deleted the only stores of a rolled-back cluster | [explicit-restores](design/explicit-restores.md) |
| [t196-routes-delete-rolled-back-replicas](bugs/t196-routes-delete-rolled-back-replicas.md) | T196: later routes deleted the replicas of a rolled-back cluster | [explicit-restores](design/explicit-restores.md) |
| [t197-orphans-of-lost-sessions](bugs/t197-orphans-of-lost-sessions.md) | T197: unlinked files of lost sessions were never freed |  |
| [t198-lost-system-voter-stays](bugs/t198-lost-system-voter-stays.md) | T198: the system range kept a lost voter |  |
| [t204-unused-nodes-fill-memory](bugs/t204-unused-nodes-fill-memory.md) | T204: a mount's memory grew with every file that it had seen |  |
| [t216-fsck-waits-for-replaced-disk](bugs/t216-fsck-waits-for-replaced-disk.md) | T216: `fsck` waited for each range of a replaced disk |  |
| [t217-outage-expires-view-leases](bugs/t217-outage-expires-view-leases.md) | T217: an outage expires the view leases of live readers |  |
| [t218-isolation-aborts-transactions](bugs/t218-isolation-aborts-transactions.md) | T218: an isolated client loses its transactions |  |
| [t219-recoding-fails-stopped-reader](bugs/t219-recoding-fails-stopped-reader.md) | T219: a recoding fails a stopped reader |  |
| [t221-cached-page-hides-mapping](bugs/t221-cached-page-hides-mapping.md) | T221: a cached page hid a writable mapping |  |
| [t222-stall-after-resets](bugs/t222-stall-after-resets.md) | T222: calls stall for 21 s after a burst of TCP resets |  |
| [t227-stale-directory-during-rename](bugs/t227-stale-directory-during-rename.md) | T227: a lookup during a local rename returns a replaced directory |  |
| [copy-loses-colliding-names](bugs/copy-loses-colliding-names.md) | `cp -r` lost one of two names on a case-insensitive destination |  |
| [commands-differ-through-a-mount](bugs/commands-differ-through-a-mount.md) | `cp` and `rm` promised less through a mount |  |
| [k13-exit-shortens-committed-write](bugs/k13-exit-shortens-committed-write.md) | K13: the end of a mount shortened a committed write |  |
| [k15-inactive-mount-keeps-pages](bugs/k15-inactive-mount-keeps-pages.md) | K15: a stopped, killed or exiting mount kept its cached pages |  |
| [paths-ignore-protected-symlinks](bugs/paths-ignore-protected-symlinks.md) | `nereid:` paths ignored `fs.protected_symlinks` |  |
| [t223-copy-after-outage](bugs/t223-copy-after-outage.md) | T223: `copy_file_range` gives `EIO` after an outage of its mount |  |
| [t228-saturated-node-keeps-leading](bugs/t228-saturated-node-keeps-leading.md) | T228: a node with a saturated processor keeps its leadership |  |
| [t229-hot-file-reads-fail](bugs/t229-hot-file-reads-fail.md) | T229: many readers of one file get `EIO` |  |
| [t232-exit-gives-eperm](bugs/t232-exit-gives-eperm.md) | T232: a call at the closed read gate got EPERM or EIO when its mount ended |  |
| [t233-slow-prepares](bugs/t233-slow-prepares.md) | T233: a coordinator abandons prepares that are only slow |  |
| [t234-unlisted-calls-reach-former-parent](bugs/t234-unlisted-calls-reach-former-parent.md) | T234: `..` still led to the former parent of a moved directory |  |
| [t235-deadlock-across-two-mounts](bugs/t235-deadlock-across-two-mounts.md) | T235: a deadlock of processes that each use two mounts gives no `EDEADLK` |  |
| [t236-signal-does-not-end-lock-call](bugs/t236-signal-does-not-end-lock-call.md) | T236: in an outage, no signal ends a lock call |  |
| [t237-open-without-largefile](bugs/t237-open-without-largefile.md) | T237: a 32-bit `open` without `O_LARGEFILE` gave `EIO` for small files |  |
| [t238-new-mask-on-earlier-mount](bugs/t238-new-mask-on-earlier-mount.md) | T238: a `setfacl` opened a private directory to its group, on a mount from before `acl enable` |  |
| [t420-former-parent-blocks-move](bugs/t420-former-parent-blocks-move.md) | T420: the former parent of a moved bind mount gave `EINTR` for 30 s |  |
| [t421-largest-time-becomes-smallest](bugs/t421-largest-time-becomes-smallest.md) | T421: a time of 2^63 - 1 seconds was stored as the year 1677 |  |
| [t422-access-ignores-immutable-flag](bugs/t422-access-ignores-immutable-flag.md) | T422: `access` granted `W_OK` of an immutable inode |  |
| [u10-failures-on-older-kernels](bugs/u10-failures-on-older-kernels.md) | U10: the mount's tests failed on Linux 6.12 and 6.1 |  |
| [t239-revoked-mount-reads-snapshot](bugs/t239-revoked-mount-reads-snapshot.md) | T239: a revoked mount kept serving an open snapshot file |  |
| [t240-go-client-listings](bugs/t240-go-client-listings.md) | T240: two wrong answers in the listings of the Go client |  |
| [t241-recovery-creates-snapshot-again](bugs/t241-recovery-creates-snapshot-again.md) | T241: after `node recover`, an acknowledged snapshot had later contents |  |
| [t242-clone-credential-writes-original](bugs/t242-clone-credential-writes-original.md) | T242: a credential that a clone issues has access to the original |  |
| [t250-guard-exhausts-task-limit](bugs/t250-guard-exhausts-task-limit.md) | T250: the guard of a stopped mount crashed at a task limit |  |
| [t251-stop-fails-fsync](bugs/t251-stop-fails-fsync.md) | T251: a stop of the mount during an update failed `fsync` |  |
| [t252-flush-times-out-while-it-advances](bugs/t252-flush-times-out-while-it-advances.md) | T252: `rename` gave `EIO` while its flush advanced |  |
| [t260-concurrent-updates-split-links](bugs/t260-concurrent-updates-split-links.md) | T260: two `cp -r --update` of one tree split hard links silently |  |
| [t261-copy-fails-at-rename-of-source](bugs/t261-copy-fails-at-rename-of-source.md) | T261: `cp` from a mount failed when only a name of its source changed |  |
| [t262-copy-needs-proc](bugs/t262-copy-needs-proc.md) | T262: `cp` to a new local file needed `/proc` |  |
| [t263-immutable-flag-blocks-repeated-copies](bugs/t263-immutable-flag-blocks-repeated-copies.md) | T263 and T264: the immutable flag and repeated copies |  |
| [t265-undelete-deviations](bugs/t265-undelete-deviations.md) | T265 to T267: what the fix of U12 had missed |  |
| [t268-update-changes-running-programs](bugs/t268-update-changes-running-programs.md) | T268: `cp -r --update` changes programs that are running |  |
| [t270-clone-takes-ownerless-engine](bugs/t270-clone-takes-ownerless-engine.md) | T270: a clone took an engine that an earlier release had last opened |  |
| [t271-restore-relinks-running-node](bugs/t271-restore-relinks-running-node.md) | T271: `node restore` with another engine directory changed a running node |  |
| [t440-overlapping-recalls-of-a-prefix](bugs/t440-overlapping-recalls-of-a-prefix.md) | T440: a lease proxy acknowledged a recall before its clients had |  |
| [t400-raise-waits-for-a-page](bugs/t400-raise-waits-for-a-page.md) | T400 and T401: a splice of unchanged bytes was short, or gave `EINTR` |  |
| [t402-unlock-precedes-stores](bugs/t402-unlock-precedes-stores.md) | T402: the stores of a killed lock holder overwrote the next holder's write |  |
| [t403-lost-read-lock-permits-stores](bugs/t403-lost-read-lock-permits-stores.md) | T403: a process that had lost a read lock could store to a new mapping |  |
| [u51-write-observed-elsewhere](bugs/u51-write-observed-elsewhere.md) | U51: a write that was observed on another mount overwrote a later store |  |
| [u1-store-after-observed-change](bugs/u1-store-after-observed-change.md) | U1: a synced store was undone by a change that its thread had already read |  |
| [u2-expiry-on-a-healthy-mount](bugs/u2-expiry-on-a-healthy-mount.md) | U2: a healthy mount dropped pinned pages |  |
| [u3-truncating-create-keeps-pages](bugs/u3-truncating-create-keeps-pages.md) | U3: a truncating `open` that raced with a rename kept the file's pages |  |
| [t510-earlier-mapping-hides-stores](bugs/t510-earlier-mapping-hides-stores.md) | T510: an `open` on another mount missed the stores to a page of an earlier mapping | [U4](bugs/u4-published-without-stores.md) |
| [t511-next-leader-misses-writable-cache](bugs/t511-next-leader-misses-writable-cache.md) | T511: an `open` during a failover missed the stores of a healthy mount | [U4](bugs/u4-published-without-stores.md) |
| [u4-published-without-stores](bugs/u4-published-without-stores.md) | U4: `rename` and `link` published a file without its mapped stores |  |
| [u5-lost-lock-fence](bugs/u5-lost-lock-fence.md) | U5: a process that had lost its POSIX lock overwrote the next holder's file |  |
| [u6-idle-open-files](bugs/u6-idle-open-files.md) | U6: idle open files made mappings stale, and stall a mount |  |
| [u7-drop-during-an-update](bugs/u7-drop-during-an-update.md) | U7: a drop during an update failed `msync`, or lost a store |  |
| [u8-syncfs-skips-stores](bugs/u8-syncfs-skips-stores.md) | U8: `syncfs` succeeded without committing mapped stores |  |
| [t410-sync-barrier-regressions](bugs/t410-sync-barrier-regressions.md) | T410 to T412 and T414: the sync barrier failed, was visible, deadlocked, and delays `sync` |  |
| [t413-killed-guard-loses-request](bugs/t413-killed-guard-loses-request.md) | T413: a killed guard lost the writeback that it had read |  |
| [t470-queued-reads-time-out](bugs/t470-queued-reads-time-out.md) | T470: long reads in an advancing queue gave `EIO` |  |
| [t471-client-paths-differ-from-linux](bugs/t471-client-paths-differ-from-linux.md) | T471 to T473: a trailing slash, `O_CREAT` with `O_DIRECTORY`, and 32-bit inode numbers |  |
| [t520-remount-skips-sync-barrier](bugs/t520-remount-skips-sync-barrier.md) | T520: `syncfs` skipped the stores of a mount that had started read-only |  |
| [t521-unlock-precedes-abandoned-change](bugs/t521-unlock-precedes-abandoned-change.md) | T521: a lock was released while its holder's change of another file could still commit |  |
| [t522-rename-succeeds-without-effect](bugs/t522-rename-succeeds-without-effect.md) | T522: the rename of a directory with a bind mount succeeded without effect |  |
| [t523-rmdir-gives-eagain](bugs/t523-rmdir-gives-eagain.md) | T523: `rmdir` gave `EAGAIN` beside the remote move of a directory with a bind mount |  |
| [t524-exchanges-leave-name-interrupted](bugs/t524-exchanges-leave-name-interrupted.md) | T524: a name gives `EINTR` without end after exchanges of directories with bind mounts |  |
| [u9-read-into-write-only-mapping](bugs/u9-read-into-write-only-mapping.md) | U9: `read` into a mapping with `PROT_WRITE` alone gave `EFAULT` |  |
| [u11-late-update-had-no-test](bugs/u11-late-update-had-no-test.md) | U11: the cancellation of a late update had no test |  |
| [u12-undelete-destroys-live-entries](bugs/u12-undelete-destroys-live-entries.md) | U12: the undelete replaced and restricted live entries |  |
| [u13-copy-takes-foreign-metadata](bugs/u13-copy-takes-foreign-metadata.md) | U13: root's copy made a user's bytes set-user-ID root |  |
| [u14-removal-crosses-mount-points](bugs/u14-removal-crosses-mount-points.md) | U14: `nereid rm -r` emptied a filesystem below its argument |  |
| [u15-update-loses-remote-writes](bugs/u15-update-loses-remote-writes.md) | U15: `cp -r --update` lost the writes of a client that had the file open |  |
| [u16-copy-links-unrelated-file](bugs/u16-copy-links-unrelated-file.md) | U16: `cp -r` linked a path to an unrelated file |  |
| [u17-copy-from-mount-mixes-writes](bugs/u17-copy-from-mount-mixes-writes.md) | U17: `nereid cp` from a mount mixed several writes |  |
| [u18-write-keeps-former-tail](bugs/u18-write-keeps-former-tail.md) | U18: `nereid write` kept the tail of an earlier run |  |
| [u19-isolation-aborts-write-of-new-file](bugs/u19-isolation-aborts-write-of-new-file.md) | U19: an isolation of 18 s failed `nereid write` of a new file in a mount |  |
| [u20-temporary-files-and-outages-of-copies](bugs/u20-temporary-files-and-outages-of-copies.md) | U20: temporary files of copies, and outages of a mount |  |
| [u21-copy-drops-metadata](bugs/u21-copy-drops-metadata.md) | U21: backups dropped metadata silently |  |
| [u22-schedule-deletes-for-space](bugs/u22-schedule-deletes-for-space.md) | U22: the schedule deleted snapshots for lack of space |  |
| [u23-rewrites-fill-disks](bugs/u23-rewrites-fill-disks.md) | U23: with a snapshot, background rewriting filled the disks |  |
| [u24-stalled-marker-hides-rollback](bugs/u24-stalled-marker-hides-rollback.md) | U24: a stalled marker directory hid a rollback |  |
| [u25-clone-deletes-engine-of-original](bugs/u25-clone-deletes-engine-of-original.md) | U25: a clone deleted an engine of its original |  |
| [t450-recovery-loses-open-files-and-fences](bugs/t450-recovery-loses-open-files-and-fences.md) | T450 to T452: `node recover` lost open files, and left a lost lock unfenced |  |
| [t453-load-hides-stalled-disk](bugs/t453-load-hides-stalled-disk.md) | T453: a stalled disk kept a busy node's leadership for 10 s |  |
| [t460-undelete-depends-on-paths](bugs/t460-undelete-depends-on-paths.md) | T460: the undelete overwrote files through a mount of a subdirectory |  |
| [t454-moves-leave-chunk-unreadable](bugs/t454-moves-leave-chunk-unreadable.md) | T454: after moves, a chunk with a corrupt fragment was briefly unreadable | [T500](bugs/t500-fsck-unreadable-while-node-is-down.md) |
| [t455-overload-fails-writes](bugs/t455-overload-fails-writes.md) | T455: writes fail on an overloaded machine |  |
| [t530-common-stall-hides-stalled-disk](bugs/t530-common-stall-hides-stalled-disk.md) | T530: a short stall of all disks hides the next stall of one |  |
| [t501-scrub-stops-needed-node](bugs/t501-scrub-stops-needed-node.md) | T501: the scrub of the log stopped a node that the majority needed |  |
| [t502-decommission-ignores-retained-parts](bugs/t502-decommission-ignores-retained-parts.md) | T502: `node decommission` ignores the parts that a former member retains |  |
| [t500-fsck-unreadable-while-node-is-down](bugs/t500-fsck-unreadable-while-node-is-down.md) | T500: `fsck` called a file unreadable while its last copy's node was only down |  |
| [u26-recovery-keeps-stale-pins-and-locks](bugs/u26-recovery-keeps-stale-pins-and-locks.md) | U26: after `node recover`, clients acted on pins and locks that had gone back | [T450](bugs/t450-recovery-loses-open-files-and-fences.md) |
| [u27-recovery-loses-settings](bugs/u27-recovery-loses-settings.md) | U27: after `node recover`, a quota limited nothing, or ACLs were off |  |
| [u28-way-back-from-upgrade](bugs/u28-way-back-from-upgrade.md) | U28: the way back from an upgrade failed |  |
| [u29-backups-that-did-not-start](bugs/u29-backups-that-did-not-start.md) | U29: two complete backups that did not start |  |
| [u30-space-does-not-return](bugs/u30-space-does-not-return.md) | U30: the space of deleted files did not return |  |
| [u31-failed-starts-grow-log](bugs/u31-failed-starts-grow-log.md) | U31: each failed start added 16 MiB of log |  |
| [u32-retire-ca-cuts-off-mount](bugs/u32-retire-ca-cuts-off-mount.md) | U32: `retire-ca` cuts off a running mount |  |
| [u33-transactions-exceed-quota](bugs/u33-transactions-exceed-quota.md) | U33: transactions exceeded a byte quota |  |
| [u34-link-leaves-project](bugs/u34-link-leaves-project.md) | U34: `link` moves a file out of its project |  |
| [u35-quota-in-partial-outage](bugs/u35-quota-in-partial-outage.md) | U35: no quota was updated while a metadata range was unavailable |  |
| [u36-conversion-charges-other-project](bugs/u36-conversion-charges-other-project.md) | U36: renames during a conversion may charge another project |  |
| [t433-directory-inherits-own-project](bugs/t433-directory-inherits-own-project.md) | T433: a directory inherited its own former project |  |
| [t461-problems-without-alerts](bugs/t461-problems-without-alerts.md) | T461: a failed marker directory triggered no alert |  |
| [t462-wait-misses-snapshots](bugs/t462-wait-misses-snapshots.md) | T462: `wait` never saw a `nereid:` path in a snapshot |  |
| [t463-repair-keeps-stale-name](bugs/t463-repair-keeps-stale-name.md) | T463: `fsck --repair` could keep the former name of a directory |  |
| [t464-worker-enables-acls](bugs/t464-worker-enables-acls.md) | T464: a worker's credential could run `acl enable` |  |
| [t550-stale-name-after-local-rename](bugs/t550-stale-name-after-local-rename.md) | T550: a lookup returned a directory that another mount had replaced |  |
| [t551-copy-follows-destination-link](bugs/t551-copy-follows-destination-link.md) | T551: `cp -r` wrote through a symbolic link in its destination |  |
| [t552-default-acl-blocks-copy](bugs/t552-default-acl-blocks-copy.md) | T552: `cp -r` created no directory below a default ACL with `u::rw-` |  |
| [t553-shards-omit-linked-files](bugs/t553-shards-omit-linked-files.md) | T553: shards that named a snapshot differently omitted hard-linked files |  |
| [t554-update-from-clone-fails](bugs/t554-update-from-clone-fails.md) | T554: `cp -r --update` from a clone into its original failed for hard links |  |
| [t555-small-copy-deviations](bugs/t555-small-copy-deviations.md) | T555 to T557: three deviations of `cp -r` that lose no bytes |  |
| [t558-copy-fails-on-own-flush](bugs/t558-copy-fails-on-own-flush.md) | T558: `cp -r` fails for a file with unsynced mapped stores |  |
| [t559-paused-majority-extends-timeout](bugs/t559-paused-majority-extends-timeout.md) | T559: calls wait for minutes while a majority answers only intermittently |  |
| [t570-mount-memory-grows](bugs/t570-mount-memory-grows.md) | T570: a mount's memory grows during the soak |  |
| [t571-seed-does-not-replay](bugs/t571-seed-does-not-replay.md) | T571: a seed of the simulation did not replay |  |
| [u37-reservation-queue](bugs/u37-reservation-queue.md) | U37: a reservation queue that advances times out |  |
| [u38-listings-exhaust-holds](bugs/u38-listings-exhaust-holds.md) | U38: open listings exhaust the holds of a range |  |
| [u39-transactions-exhaust-memory](bugs/u39-transactions-exhaust-memory.md) | U39: open transactions take the memory of a mount without a limit |  |
| [u40-waits-behind-other-requests](bugs/u40-waits-behind-other-requests.md) | U40: requests that time out or expire behind other requests |  |
| [u41-leader-failure-stalls-writer](bugs/u41-leader-failure-stalls-writer.md) | U41: the failure of a hot file's leader stalls a write for over 2 s |  |
| [u42-simulation-accepts-any-error](bugs/u42-simulation-accepts-any-error.md) | U42, U43: the simulation accepted any `EIO`, and CI ran a varying number of seeds |  |
| [u47-outdated-format-fixture](bugs/u47-outdated-format-fixture.md) | U47: the fixture of format 4 was not written by its release |  |
| [u48-documents-and-log-scrub](bugs/u48-documents-and-log-scrub.md) | U48: the scrub omitted the log, and documents contradicted each other |  |
| [u49-wal-reader-on-second-mount](bugs/u49-wal-reader-on-second-mount.md) | U49: a reader of a SQLite WAL database on a second mount saw half of a transaction |  |
| [u50-closed-file-stays-locked](bugs/u50-closed-file-stays-locked.md) | U50: a closed file is still locked for another mount |  |
