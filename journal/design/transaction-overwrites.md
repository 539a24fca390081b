# Overwrites use up a transaction's 16,384 intervals

**Found by** an independent test. A transaction that kept rewriting the same bytes gave `EFBIG`.

**Cause.** Each overwrite is staged under a new source, and the commit inserted every staged interval, so that the later ones would release it.

**Fix.** At the limit, the transaction abandons each interval that later writes cover. Its intents stay marked, and maintenance deletes them after the commit, like those of a failed coded write.

**Limits.** An interval of which any byte is not overwritten still counts, and so does each truncation. Overwritten bytes occupy space until the transaction ends.

**Cost.** A transaction that stays at the limit scans its intervals at each write. It was not timed.

**Tests.** `TestOverwritesDoNotCountTowardTheIntervalLimit`, `TestDiscontiguousIntervalsAreLimited`.
