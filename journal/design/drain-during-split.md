# A drain returned while a member lacked bytes

Found by a seed of the simulation.

## How it showed

A drain ended while another member of a range had yet to backfill bytes.

## Cause

The range split during the assessment. Its left half was complete, and its right half had neither a route nor a leader, so nothing counted it.

## Fix

A leader's or a member's report with narrower bounds than the assessed range leaves that range unsettled until the next assessment.

## Test

`TestRangeThatSplitDuringAnAssessmentIsUnsettled` and `TestMemberThatSplitAfterTheReportOfItsLeaderIsNotCurrent`.
