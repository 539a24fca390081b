# `cp -r` lost one of two names on a case-insensitive destination

**Found by** a review, and reproduced with a directory that folds its names, because the test kernel has no such filesystem.

**Cause.** A name that the listing of the destination lacked was renamed into place without a condition, and two directories were merged.

**Fix.** Such a name is created exclusively. After a conflict the directory is listed again, once for all its conflicts. A name that the destination resolves but does not list has collided, and fails. That needs no knowledge of the filesystem's rules, and so covers Unicode normalization too.

**Test.** `TestCollidingNamesFail`.
