# N66: the Go client departed from its manual

Found by an independent test of the Go client and the commands.

## How it showed

`File.Begin` on an `O_APPEND` file overwrote its start. `DirEntry.Info` described a replaced file. A canceled write returned the errno of the cancellation's cause. `FS.Stat` succeeded after its context had ended. `RemoveAll` failed in a deep tree.

## Cause

Only the mount checked `O_APPEND`. `Info` read by inode. Staging passed on `context.Cause`. Only a request noticed the end of a context. For `RemoveAll`, see N11.

## Fix

`Begin` gives `EINVAL`, `Info` looks the name up in its directory, and staging passes on the context's error. `FS`, `Transaction` and each step of `WriteTo` check their context, so `cp` of a sparse file also ends at SIGTERM. `MkdirAll` of an existing directory succeeds with a read-only credential.

## Test

`TestBeginRefusesAppendingFile`, `TestEntryInfoDescribesTheCurrentFileOfItsName`, `TestCauseOfCancellationIsNotTheErrno` and `TestCallsWithoutARequestFailAfterTheirContextEnds`.
