# U20: temporary files of copies, and outages of a mount

**Found by** an independent test.

| Symptom | Cause | Fix |
|---|---|---|
| A signal left the temporary file of `cp` | Signals were caught only for a `nereid:` source, because a process that outlives an interrupt could commit a truncated pipe | A watcher unlinks the file and raises the signal again. The commit first waits for the signals that have arrived. |
| One `cp -r` failed another in the same directory | It removed every temporary file | A file of 1 MiB or more is locked while it is written. Any other is copied again if its temporary file has gone. |
| An outage did not end `cp -r` through a mount | Only the errors of the Go client ended it | `EIO` and `ENOTCONN` end it, if they come from the side that is in a mount. A bad sector of a local source still fails only its path. |

**What failed.** With only that classification, the copy ended after 75 s with 4 jobs, because the calls that wait for the kernel's lock of a directory time out one after another. They now wait in the process, and the copy ends after 25 s. A process ID in the temporary name would say nothing about a copy on another machine.

**Cost.** Two more commits for each file of 1 MiB or more that is copied into a mount. A failed read of bytes can be one damaged chunk, so it fails only its path, and an outage of the source can take a second timeout.

**Test.** `TestCommandsBesideOtherUsers/signals`, `TestConcurrentCopyIntoOneDirectory` and `TestOutageOfAMountEndsACopy`.
