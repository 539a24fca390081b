# Recovery from a lost majority

## Problem

Two dead disks, or two corrupt engines, made a range unavailable for ever, although its third replica usually had every write. No tool existed.

## Options

These were compared by reasoning. Only the last was built.

| Option | Weakness |
|---|---|
| Rewrite the survivor's store offline | The survivor must stop, which costs more ranges their majority, and one store cannot tell which replica is the most current. |
| Remove the lost voters from the descriptor, and keep the IDs | A majority that was only partitioned can send a removal that deletes the survivor. A survivor that missed splits also overlaps ranges that are alive. |
| Replace the survivor by new ranges, one for each lost interval | Chosen. One operation covers joint consensus, pending and missed splits, obsolete replicas and ranges without a replica. |

## Decisions

- **The whole log is applied.** A follower learns of a commit later than the client does. A test crashes the leader right after an acknowledgement, and the write is then only in the survivor's unapplied log.
- **The plan has no stored state.** Each step is one synced batch, and the upper 32 bits of the generation count recoveries, so a repetition recognizes finished steps and obsolete replicas. The tests plan again after every step.
- **Lost nodes are fenced by gossip.** The alternative, a false write counter in heartbeats, would miss three lost nodes that share ranges only with each other. Neither stops a lost majority that reaches no survivor.
- **The inode counter is raised in the new range's first log entries.** A counter that went back would give a new file the number of an existing one, and a separate transaction would race with running clients.
- **A range without a replica is created empty.** Leaving it unavailable would block `fsck`, the deletion of its files, and every new file that hashes into it.

## Results

Nine nodes in virtual time held 100 directories with one file of 130 KiB each. One run of `TestFilesystemIsUsableAfterLossOfAllReplicas`:

| Lost | Inodes that remain, of 201 | Unreadable files |
|---|---|---|
| The 3 nodes of a data range | 201 | 29 |
| The 5 nodes of the system range | 201 | 39 |
| The 3 nodes of the root | 126 | 0 |

After `fsck --repair` and the deletion of those files, the check was clean and no background work remained.

## Wrong guesses

- That `fsck` needed only paths. The entry of a lost inode cannot be looked up, and the subdirectories of a lost directory have no name, so it needed `--repair`.
- That `status` would follow the repair. It called a range with one voter healthy, because it counted only voters that were down. The test through the real binary found that.

## Not done

The chunks of a file whose inode is lost are never freed, because only its extents name them. `fsck --repair` does not break a directory cycle. Nothing is salvaged from a corrupt `stale-*` store.
