# U34: `link` moved a file out of its project

Found by an independent test.

**Symptom.** A file had two names at `quota set`, and then lost one. A link from outside the project succeeded instead of giving `EXDEV`. After the removal of that link, the file grew to five times the limit, and `fsck` was clean.

**Cause.** An inode does not know its names. A file with several at a conversion got a permanent flag, which exempted it from `EXDEV` and from `fsck`, and its project was that of the last call. For the same reason, it stayed in a project after its last name there was removed, and `quota delete` of one project took it out of another.

**Fix.** While the names of a file are in several projects, one key counts them by project, and each entry names its count (`fs/project_names.go`). The file counts for a project that has a name, and `link` succeeds only beside an existing name. The key ends when one project has all names. `fsck` checks the project of such a file against its directories, not against that key, and `--repair` counts its names again.

| Option | Outcome |
|---|---|
| Refuse the link | An earlier attempt, after which an independent test still found a linked file in the wrong project |
| Search the project for another name at each unlink | One walk of the tree for each removed link |
| Record every name in the inode | Every rename would have to read the inode |

**Cost.** An unlink or a link in a project has one more condition, and no further request. A conversion reads two more keys for each entry. The disk version stays 4: the key and the entry's field are optional. A file that an earlier release has flagged has no counts until `fsck --repair`, so until then it can be linked anywhere, and stays in a project that has lost its last name. The first version refused those links, and counted only the files that were already wrong; an independent test found both (T432).

**Tests.** `TestFileWithLinksFromBeforeItsProjectCannotLeaveIt`, `TestFileCountsForAProjectThatHasOneOfItsNames`, `TestRandomLinksDuringConversionsKeepEveryFileInAProjectOfItsNames`, `TestFsckRepairsLinkedFilesThatAnEarlierReleaseChargedWrongly`, `quota_limit_bypassed.py` with `TRIGGER=link`.
