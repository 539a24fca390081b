# T219: a recoding fails a stopped reader

**Found by** an independent test of the core. `nereid cp` was stopped for 45 s while its unchanged file was recoded, and gave `EIO` in 2 of 2 runs.

**Suspected cause.** Its view lease expires, so the former copies are freed. `View.replaceSnapshot` refuses a newer snapshot once bytes have been delivered.

**Open.** A fix was begun and not finished. Accepting a snapshot with the same content is left to try.

**Test.** The script `recoding_fails_stopped_reader`, an expected failure.
