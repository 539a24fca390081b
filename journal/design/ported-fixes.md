# Fixes from an abandoned branch

A branch on e840ad4 mixed bug fixes with speed work and new mechanisms, and failed CI. Its fixes were read and ported one by one.

| Taken | Entry |
|---|---|
| Bounded removal of extents, generalized to every mutation | K31 |
| Late prepares that aborted retries | [late-prepares.md](late-prepares.md) |
| Fragments of returning nodes after `node recover` | N7 |
| The panic after a `SingleDelete`, and two misleading messages | K25, K37 |
| A drain during a split | [drain-during-split.md](drain-during-split.md) |
| The old size on a cut-off mount, and `close` after lost or unpublished stores | K12, K26, N20 |
| `..` and `RWF_APPEND` of uninspectable callers, registered io_uring files, and `O_EXCL` creating twice | K1, K4, K16 |
| ENOSPC just after space was freed, the ballast's length, and the engine's device | K22, K41 |
| A race step that fails on any failed test | K42 |

Left out were placement by load and by space, priorities, faster failover, lease relays and witnesses, the kernel's entry cache, and all changes for speed. Its fixes of `--defer-durability` became moot with that option's removal. Its fix of K27 needs the witnesses, so K27 is open. It also pruned a mount's node table, which grows as long as the kernel keeps the inodes; that was not ported.
