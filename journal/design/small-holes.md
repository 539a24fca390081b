# A rewrite fills small holes

**Problem.** 131,000 isolated writes of one byte took 480 MiB per replica, and a read of 1 MiB of them took 20 s. No
rewrite crossed a hole, so each byte became an intent: one disk block, and one request to read.

| Option | Verdict |
|---|---|
| Leave tiny extents inline | Not built. The inline extents of a file, and so its range, would have no bound. |
| One intent, and still one extent for each byte | Not built. The intent is sparse from the start, and the map stays large. |
| Overwrite the span if the header is unchanged | Not built. It never succeeds while the file is being written. |
| Let REPLACE fill the holes | Chosen. |

A hole has no timestamp, so apply cannot tell whether it is new, and filling a new one would restore punched bytes.
The rewrite therefore sends the number of bytes that its span had. The bytes that are older than its read can only
become fewer. If they have not, every hole is an old one, for which the copy has zeros. Otherwise no hole is filled.

Only holes below 4 KiB are filled, which cost less than a block, and only in runs of more than 32 fragments.

`TestCompactionJoinsIsolatedBytes`, 8,000 bytes at a stride of 8:

| | Extents | Intents |
|---|---|---|
| Before | 8,000 | 7,999 |
| After | 2 | 1 |

Through a mount, with 131,072 such writes from 32 threads, another mount then read the 1 MiB in 0.09 s. Each payload
directory had 257 MiB for the first 7 s, and 2 MiB after 14 s. The cause of that peak was not examined.

Bytes that are 4 KiB or more apart still take a block each, as on a local filesystem. Bytes that are already in
separate intents, such as those of a transaction, are joined only when a rewrite next visits their window.
