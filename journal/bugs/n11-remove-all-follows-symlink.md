# N11: `RemoveAll` followed a symbolic link

Found by an independent test of the Go client and the commands.

## How it showed

Another client replaced a subdirectory by a link to `../archive` during `RemoveAll`, which then deleted about 1,400 of the 1,500 files there and returned nil.

## Cause

Each entry was removed by its path, which was resolved from the root again.

## Fix

`RemoveAll` resolves the parent of its root once, and descends by inode, as package `os` does with `openat`. That also lifts the limit of 4,095 bytes on the depth of the tree. An independent test of the fix found that it also stopped at the first refusal; it now removes what it can.

## Test

`TestRemoveAllFollowsNoSymlinkThatAppearsMeanwhile` replaces the directory between two requests. `TestRemoveAllExceedsThePathLimit` and `TestRemoveAllContinuesAfterARefusal`.
