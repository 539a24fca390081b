# T83: an uninspectable `RWF_APPEND` gave `EFBIG` in an outage

**Found by** an independent test of the page cache, also at e840ad4.

**Cause.** Its offset was the inflated size, 2^62, and the mount served a plain write there.

**Fix.** It gives `ESTALE`, as at any other outdated size, and a retry after `fstat` succeeds. It cannot append, because a `pwrite` at that offset sends the same request.

**Cost.** None.

**Tests.** `TestUninspectableAppendAtInflatedSizeCanBeRetried`. The `ESTALE` is a known issue, and `TestUninspectableAppendAtInflatedSizeSucceeds` is its expected failure.
