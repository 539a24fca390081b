# T550: a lookup returned a directory that another mount had replaced

**Found by** the strict soak with cut links, seed 5101 at c42a2827: one of about 400,000 calls was not linearizable. No fault was involved.

**How it showed.** A mount renamed a directory to a name. Another mount then replaced that name. Of two concurrent lookups on the first mount, one still returned the former directory, 0.26 s after the replacement had returned.

**Cause.** A node remembers the names with which a [late revalidation](n41-getcwd-after-local-rename.md) can arrive, and answers those with itself. [K9's ninth fix](k9-bind-mounts.md) added mixed names, and after a rename within one directory the new name is one of them. Once the first lookup had bound the name to the new directory, the second looked like one that had overlapped the rename. A directory that had returned to its former name by an exchange had the same defect.

**Fix.** A name that a node gets is no longer a former name of its local rename.

**Test.** `TestConcurrentLookupsSeeRemoteChangeAfterLocalRename` forces both orders, and both failed before.
