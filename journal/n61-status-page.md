# N61: the status page showed unknown values as zero

Found by an independent test of the status page in a browser.

## How it showed

With three of four nodes dead, it reported no unreadable chunk, plotted no errors and promised a rebuild. It was healthy while large writes got ENOSPC, and the used space fell when a node was lost.

## Cause

Only live replicas count chunks and errors. The advice for a down node was a constant.

## Fix

Ranges without a live replica are counted and reported as `chunks_unreadable`. The rebuild is announced only if every range is available and three nodes can take replicas.

The error rate, the health at ENOSPC and the used space are open.

## Test

`TestRangesWithoutALiveReplicaHaveUnreadableChunksAndNoRebuild`.
