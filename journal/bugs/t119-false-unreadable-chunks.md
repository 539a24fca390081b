# T119: `status` reported intact chunks as unreadable

**Found by** an independent test of the operator's tools, which replaced a disk under writes. `chunks_unreadable` showed for seconds, and once for over 150 s. An independent fault check saw the same error in the logs after pauses and stalls.

**Causes.** Backfill counted a part as lost if too few members had it at the survey.

1. Its write was in progress. The exemption for marked keys was evaluated after the whole batch, when the bytes had arrived or the key was unmarked. The first half of that came with the fix of N7.
2. The member lagged, and the others had applied the deletion of the key.
3. The pass that precedes a promotion stored its result, and no later pass replaced it once no part was missing.

**Fix.** The mark is read before the survey, and a part that has arrived is not missing. A survey returns each member's commit index, and a part counts as lost only after this member has applied that. Every reported backlog gets another pass.

**Cost.** A member that lags by over 2 s reports a lost part only as missing, until it has caught up.

**Tests.** One for each cause in `payloadserver/backlog_test.go`. All three fail without the fix.
