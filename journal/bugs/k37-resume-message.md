# K37: `node resume` misnamed a range without a leader

Found by a reading of the command's output.

## How it showed

It printed "waiting for the node to catch up" while the range had no leader.

## Cause

Both cases were one count.

## Fix

The assessment counts the ranges for which no leader answers, and the command names them.

## Test

`TestResumeDistinguishesLeaderlessFromLaggingRanges`.
