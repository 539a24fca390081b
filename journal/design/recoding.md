# Choosing a chunk's space, and changing it later

**Problem.** A coded chunk needs all six members, so a write must be able to fall back to three copies, and something must code those bytes later. The same holds for data of disk format 1, and in the other direction for a cluster that shrinks below six nodes.

## Fallback keeps the source

A chunk that falls back is staged again under the same source and offsets, in the other space. The commit divides each extent by space. A new source for each fallback was rejected: a transaction's layers and an append's order both assume one source for each interval.

The abandoned coded key needs no new rule. Resolve clears marks only within the committed coded extents, so that key stays marked, and settle deletes it once the commit record has gone.

A staging that alternates between the spaces 2,048 times stops coding, because its commit must fit in one log entry.

## Finding the work

| Option | Verdict |
|---|---|
| Mark each replicated key until it is coded | Rejected. A cluster of three nodes would keep every key in its work index, which is scanned ten times a second, and format 1 has no such marks. |
| The inode's leader walks its files | Rejected. It reads 80 million inodes to find a few chunks, and one node recodes a whole directory. |
| The leader of each data range scans its keys | Chosen. The replicated space is nearly empty in a cluster that codes. A range is scanned again only if its applied index has changed, and not at all while nothing can be coded. |

An appended chunk's key does not give its file offset, so the recoder reads the file's extent map. Each run of uncoded bytes belongs to the leader that holds its first byte, so no two nodes rewrite it.

A stripe counts as idle when its newest key is no newer than the newest of the previous scan. Comparing timestamps with the local clock would never recode after a clock had jumped forward once.

The recoder's own staging never falls back. Otherwise one full member would make it rewrite the same copies for as long as that member stayed full.

## A wrong guess

Transactions first buffered 4 MiB, to make one key for each chunk. That copies every byte of a caller that writes 1 MiB at a time, and holds four times the memory. They buffer 1 MiB as before, and such a piece is coded as a key of its own.

These choices were made by reasoning; none of the rejected options was built.
