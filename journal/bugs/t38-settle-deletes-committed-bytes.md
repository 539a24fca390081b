# T38: maintenance deletes the bytes of a committed transaction

**Found by** an independent test of the core, with 40,000 small writes in one transaction and paused followers. The bug came with the fix of N1, and is in no release.

**Cause.** The `ClearMarks` of over about 3,500 intents becomes a continuation, and its sender is answered at once. It deleted the commit record, and `settleIntents` then deleted the intents that were still marked. The continuation's lock covered only the first key of its span.

**Fix.** The lock of a `ClearMarks` covers its span against every transaction, so the guard of the deletion is evaluated after the unmarking. The other mutations of spans change extents, which the lock on their header covers. A read can still see a mark that is about to be cleared; only guarded mutations act on that.

**Cost.** None outside such a continuation.

**Test.** `TestContinuationOfClearMarksLocksItsSpan`.
