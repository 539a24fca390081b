# N13: the Go client ignored a trailing slash

Found by an independent test of the Go client and the commands.

## How it showed

Two calls of `Rename(file, "/results/")` without such a directory destroyed the first file. `Remove("/keep/")` deleted a regular file.

## Cause

`ResolveParent` trims the slash, and its callers never looked at it. For a mount, the kernel makes these checks.

## Fix

With a trailing slash, `Rename` requires a directory inside its transaction, `Remove` removes only a directory, and `Link` and `Symlink` create nothing. `RemoveAll` ignores the slash, as in package `os`.

## Test

`TestTrailingSlashMatchesLocalFilesystem` compares the errors and the resulting names with those of a local directory.
