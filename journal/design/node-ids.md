# FUSE node IDs

## One per name

With one node ID per inode, a rename on another mount makes two names aliases of one kernel inode. The
kernel then reports a rename between them as done without sending it. With that table,
`TestRacesHaveOneWinner` found two winners of one rename within 0.3 s. With one ID per (parent node, name,
inode) it finds none in 200 rounds. The price is that hard links, and names before and after a remote
rename, share no pages or inotify watches, and that locks must be forwarded.

## One per concurrent appender

The kernel holds its inode lock across an append, so the appenders of one mount would commit one at a time.

| Option | Verdict |
|---|---|
| A new node after every `O_APPEND` open | Not built. Every `echo >>` would silence inotify and mark descriptors "(deleted)", and simultaneous opens would still share a node. |
| Answer the second `O_APPEND` open with `ESTALE` | Not built. The kernel retries only once, so the error can reach the caller. |
| Read the open flags from the caller during `LOOKUP`, only for a name that has a node | Eight simultaneous openers shared a node in 4 of 10 runs. When a revalidation returns a new ID, the kernel forgets it and looks up again, so the name has no node at the decisive lookup. |
| The same for every lookup of a regular file | Chosen: no sharing in 40 runs. It costs one read in `/proc` per lookup, and a single appender keeps its node. |

64 appenders on three mounts reached 8,200 appends of 200 bytes per second with none lost or torn, while a
4 KiB write took 2.5 ms (the third option, on a shared machine at load 27 to 60).
