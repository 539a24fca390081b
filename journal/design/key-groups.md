# Keys are grouped, and ranges are intervals of groups

**Problem.** Several rules say "a split never divides X": an inode's keys, one key's versions, a request's
stored outcome and the key that it protects. With free-form byte keys each rule is a check that someone can
forget, and the store has to parse filesystem keys to find a legal boundary.

**Options.**

1. Byte keys, with a callback from the filesystem that rounds a split key. The store then depends on the
   key schema, and a directory's entries can still end up apart from its inode. That case needs range locks
   for `rmdir`, a listing that spans ranges, and a collection floor for each directory.
2. A key is `(group uint64, bytes)`, and a range is an interval of groups. Chosen.

**Why.** No boundary can be illegal. Routing is an integer comparison. Outcomes, locks, versions and marks are
stored under their group, so they follow a split with no rewrite. A directory is always in one range, so a
listing is one snapshot of one range, and emptiness is a counter.

**Cost.** A directory cannot be spread over ranges. It would gain no throughput from that, because every
create also updates the directory's inode. It does mean that a range grows past its split size for a
directory of more than about two million entries. This was decided by reasoning, not by measurement.

**Split points.** A file takes the top bits of its parent's inode number, so that create and unlink are one
log entry. A split between the two turns those into two-range transactions. Size splits therefore prefer a
boundary aligned to `wire.LocalityBits` unless it is worse than 90/10, and load splits take no other.
