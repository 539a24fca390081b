# N54: placement did not survive one of three failure domains

Found by an independent test of the operator's procedures.

## How it showed

After a disk replacement and a decommission, coded ranges had three of six fragments in one rack. After two nodes were added to one of three racks, the system range had three of five voters there.

## Cause

The former ID of a replaced disk counted as a node that may return, so the code still seemed to fit. The system range grew by the number of nodes, whatever their domains, and never shrank.

## Fix

The node that runs at an address marks every other ID of that address as replaced. The mark is saved with the peers, and ends if that ID answers again. A replaced ID counts neither for the code, nor for the majority of `status`, nor as a lost node.

The system range has five voters only if at most two share a domain, or if there are too few domains for any layout. One that has a majority in one of three domains gives up voters there.

Cost: with three domains of which two have one node, the system range survives one lost node instead of two.

## Test

`TestReplacedDiskDoesNotCountTowardTheErasureCode` and `TestSystemRangeSurvivesTheLossOfOneOfThreeUnequalDomains`. `TestInitialRangesCoverAllGroupsWithDistinctVoters` expected the unsafe five voters, and now expects three in that case.
