# T62: an append that began late in an outage failed without waiting

**Found by** an independent test of calls during faults. It is new since e840ad4. An append that began after 23 s of a 31 s outage gave `EIO` after 3 s.

**Cause.** A cut-off mount holds the inode lock of a file that is open for reading and appending. After its own timeout it failed every append for 1 s, as if each had waited as long.

**Fix.** That wait counts as a blocked request, so each append behind it gets [the rest of its own timeout](t23-k28-timeouts-add-up.md).

**Cost.** An uninspectable caller's append can take two timeouts, as in K28.

**Test.** `TestAppendThatStartsLateInAnOutageSucceeds`.
