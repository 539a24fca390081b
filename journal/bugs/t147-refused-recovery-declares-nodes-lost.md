# T147: a recovery that could not begin had already declared nodes lost

**Found by** an independent test of the recovery. The survivor was a copy that waited for its peers, so the first step failed. Starting those intact peers then retired their stores.

**Cause.** The declaration preceded that check.

**Fix.** Each node reports whether it waits, and the command refuses before any change.

**Test.** `TestRecoveryOnACopiedSurvivorNamesTheFlagThatItNeeds`, whose new assertion fails without the fix.
