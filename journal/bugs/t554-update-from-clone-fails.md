# T554: `cp -r --update` from a clone into its original failed for hard links

**Found by** an independent test. It is a regression of T260's fix.

**How it showed.** The command said that the directory was the destination, and 20 of 40 names returned.

**Cause.** The second pass over hard links compared the source's root with the destination's, as the first pass does only for subdirectories. A clone has the inode numbers and birth times of its original.

**Fix.** The root is never compared.

**Test.** `TestUpdateFromCloneCreatesHardLinks`.

**Also found.** `cp` onto a file of a mount exits with 0 if another client replaces that name meanwhile, as `cp(1)` and the `nereid:` form do. That is the result of the copy followed by the rename. The manual promised a failure, which holds only for new and local files, and now says so.
