# K46: tests that failed now and then

Found by repeated runs of the tests.

## How it showed

`TestRestartDiscardsStagedSnapshot` failed 3 or 4 runs in 300. `TestReusedProcessIDIsNeverSignaled` hung under `nohup`.

## Cause

Both tests were wrong. The first withheld two entries from a node by a partition, which only delays them. After it healed, the node sometimes applied the first one from its log, and then rightly kept the row. The second ended its process with SIGHUP, which that process had inherited as ignored.

## Fix

The first drops those messages, and the second sends SIGUSR1. Their assertions are unchanged.

`TestUnreadableStoresAreKeptWhileAMajorityNeedsThem` panicked once in Pebble, with "zombie object not found". Its own goroutine was still in `VerifyTables` while the node closed the engine. It now stops when the node has failed, as the node's own scrub does.

## Test

The first passed 400 runs beside other load.

The strict race step then found that `TestParityAndMirrorSurviveACrashWithoutADirectorySyncByPebble` failed 6 runs in 100: instrumented, Pebble's in-memory disk inverts the buffer of a write, which the test wrote twice. It now writes copies. `TestDamagedManifestNeverLosesKeysSilently` no longer panics if a compaction reads a deleted table before `Open` refuses the manifest; an engine that opens must still report no corruption.

`TestUnavailableSessionGroupAffectsOnlyItsSessions` failed 4 runs in 384. Its set-up listed the ranges from gossip just after a split, missed the left half, and so took that range's majority too. It now asks the leaders.

`TestConcurrentAppendsAreWhole` once got `EIO` under the race detector. With 12 instances at once on an overloaded machine, 3 of 24 runs failed. In the one that was read, the nodes had too little CPU time for their heartbeats, and a range kept losing its leader (K34). Half of the test's 14 s of CPU time went to Pebble's in-memory disk, which extends a file by one byte at a time. `make race` now builds with a copy that extends it in one step. The test then needs 7 s, and 24 of 24 such runs pass. A machine that is slow enough can still fail it.
