# Copying and removing trees

Through a mount, `rsync -a` makes about six commits in sequence for each small file, and `rm -r` one.

## Measurements

Three nodes on one heavily loaded machine, files of 4 KiB in directories of 100, one run each. Only the ratios mean something. The two changes of each command were not measured separately.

| Command | Files | Files/s |
|---|---|---|
| `rsync -a` into a mount | 2,000 | 31 |
| `nereid cp -r`, in | 20,000 | 3,050 |
| The same again, which skips all | 20,000 | 13,100 |
| `nereid cp -r`, out, with a sync for each file | 20,000 | 1,800 |
| `rm -r` on a mount | 2,000 | 257 |
| `nereid rm -r` | 20,000 | 29,800 |

A file of 500 MiB took 1.08 s with `-r`, and 1.04 s without.

## Decisions

- **A file of up to 32 KiB is one transaction** with its entry, bytes and metadata. A larger one is completed without a name and then linked. Inline bytes above that size must be able to turn to staging when a range is busy.
- **The destination names the copy.** With the rule of `cp`, a repeated copy would find the directory of its first run, and copy into that.
- **`--update` has the meaning of `cp`.** The alternative was to overwrite nothing without it. Someone who knows the flag would then lose newer files by passing it.
- **Each shard corrects each directory after its own last change.** The first version then verified the modification time, and failed when another shard had just added an entry. That shard corrects the directory later, so the check omits the time.
- **Local calls go through descriptors,** because root copies trees that users can change meanwhile.
- **A removal unlinks 64 names in a transaction.** After a refusal it repeats them singly, so that one sticky entry spares no others.

## Live trees

A tester ran the documented undelete while users changed the tree.

- **A listing decides no replacement.** `--update` overwrote 19 of 19 files that were created after it. The modification time is now a condition of the replacing transaction. A condition on the listed inode would miss a write in place.
- **An incomplete directory has the mode 1700.** `--update` undid a user's `chmod 700`. Keeping the metadata of every newer directory would leave those of a killed copy private for ever, so they need a mark.
- **An inode with several names is never edited.** Its other names can be outside the destination. The cost is a new copy after a `chmod` of such a source.
- **A shard reuses no inode that another shard could reuse for a different source (T224).** Each shard lists every name, so it sees the conflict without communication, and makes a second pass if it saw it too late. Sharding by size and modification time would need no second pass, but a file that changed between two shards could then belong to none.
- **`--update` removes the readers that the source lacks.** Keeping the whole mode restored private files into a directory that a user had recreated with 755. A directory that is restored from a snapshot of the destination [keeps its mode](../bugs/u12-undelete-destroys-live-entries.md).
- **A local file is checked after its displacement.** A check before `rename` lost the changes between the two. After `RENAME_EXCHANGE`, nobody can open the file by its name, so a read lease (no writer) and then its time decide for good. The temporary name carries the time limit, because the repeated copy would otherwise delete a changed file that a killed one had displaced. A write lease held across `rename` was rejected: it does not stop a rename onto the name, and blocks the file's users. On NFS, moving the file aside first would lose nothing, but an appender could then create a new, empty one.
- **Where that check is impossible, the path fails without effect.** That is without `RENAME_EXCHANGE`, or without a lease. A hard link that keeps the displaced file would reveal a write in place, but not a rename onto the name. Neither that nor moving the file aside reveals a writer on another NFS client. A new file gets its name there by `link`, because `rename` after a check could replace one that had just appeared.
- **`--update` refuses another user's directory (T225).** A `chown`, as without the flag, would lock that user out of the newer files that the flag keeps.

## One file onto another

A tester found that `nereid cp` dropped the ACL of its destination, and replaced a file that the user could not write. Copying the metadata to a new inode cannot keep another user's ownership, and races with a `setfacl`. In Nereid, the copy is therefore one transaction that truncates and writes the existing inode. Other filesystems have no such transaction, so the temporary file gets the metadata just before its rename. Where it cannot, the copy fails: a write in place, as by `cp`, would not be atomic.
