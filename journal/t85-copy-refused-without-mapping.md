# T85: an uninspectable caller's copy is refused although nothing is mapped

**Found by** an independent test of the last fix of [N21](n21-copy-range-loses-stores.md), which causes it. It is open.

**Cause.** The mount learns of no mapping or unmapping by such a caller, so it takes any page of a file that is open with `O_RDWR` for one that may be dirty. That fix stays, because without it the copy mixes versions of its source, and this error has no effect.

**Test.** `sidecar_copy_refused` in `make known-bugs`.
