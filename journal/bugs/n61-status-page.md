# N61: the status page showed unknown values as zero

Found by an independent test of the status page in a browser.

## How it showed

With three of four nodes dead, it reported no unreadable chunk, plotted no errors and promised a rebuild. It was healthy while large writes got ENOSPC, and the used space fell when a node was lost.

## Cause

Only live replicas count chunks and errors. The advice for a down node was a constant.

## Fix

Ranges without a live replica are counted and reported as `chunks_unreadable`. The rebuild is announced only if every range is available and three nodes can take replicas.

| Report | Cause | Fix |
|---|---|---|
| Healthy, without errors, at `ENOSPC` | A failed write frees its chunks, so no node stays full. A client that refuses a write itself sent nothing. | A node counts each refused chunk as an error, and `status` has `writes_refused` for 10 s. The client reports its own refusals to a node, which costs it up to 0.5 s. |
| 0 errors/s in an outage | A request that reaches no node is counted nowhere. | While a range has no majority or a node is silent, the rate is a lower bound, and 0 is shown as unknown. |
| The used space fell | It was the sum over the remaining nodes, divided by three. | The remaining voters of each range report the part of its lost ones. The members of a range without a live one count with their last report, and so does a node during its decommission. |

Counting every lost node with its last report was rejected, because that follows neither a repair nor a deletion. The bytes of a range without a live replica are still omitted once no running node remembers such a report.

## Test

`TestRangesWithoutALiveReplicaHaveUnreadableChunksAndNoRebuild`, `TestLargeWriteWithoutSpaceIsAnError`, `TestErrorRateIsUnknownWhileARangeHasNoMajority` and `TestUsedSpaceSurvivesTheLossOfNodes`.
