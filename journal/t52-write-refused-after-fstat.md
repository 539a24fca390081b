# T52: `fstat` does not end the refusal of a write

**Found by** an independent test of the mount's fixes. It is open, was not attempted, and is new since e840ad4.

**Symptom.** In a rootless sidecar, a `pwrite` at the former size of a file with cached pages gives `ESTALE` for 1 s after a remote extension, although `fstat` precedes each attempt.

**Probable cause.** After `recordUnlockedRaise`, the former size stays ambiguous for `recentSizeDuration`. That protects appends which would otherwise become overwrites, so it stays.

**Test.** `write_refused_after_fstat` in `make known-bugs`.
