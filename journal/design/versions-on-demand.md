# Superseded versions are kept on demand

**Problem.** Listings of large directories and `fsck` read at a past timestamp. Nothing else does: a file read
gets its extents in one response, and the bytes that they name are immutable.

**Options.**

1. Keep every version for a fixed time, in the usual `key + descending timestamp` layout. A log file that
   takes 50,000 appends/s then leaves 50,000 dead versions of its inode each second, every listing steps
   over deleted entries, and a collector has to find them all. A slow listing or an `fsck` outlasts any
   fixed time, so a way to hold back collection is needed as well.
2. Keep the current version in place, and copy the old one to a history table only while a hold covers the
   group. Chosen. It is option 1's hold without option 1's steady cost. Reasoned, not measured.

**What it took to make snapshots exact.** Increment locks coexist, so two increments can apply out of
timestamp order, and a reader at a timestamp between them would see the wrong one. Rewriting history to insert
the late increment was rejected as too intricate. Instead increments are exclusive while a hold exists, and
acquiring a hold waits for the locks that precede it. The price is that cross-range operations on a
directory run one at a time while it is being listed in several pages.

**Reads of the latest state** retry until one engine snapshot has no conflicting lock, rather than waiting
only for the locks seen on arrival. The weaker rule lets a listing show a create but miss a rename that had
finished before the create began. New prepares yield to such a reader for up to 20 ms so that it is not starved.
