# N12: a `BeginWrite` commit zeroed another client's bytes

Found by an independent test of the Go client and the commands.

## How it showed

A transaction on an absent path wrote every second record, while another client created the file. After the commit, 425,728 bytes of the other client were zero.

## Cause

Such a transaction commits to an unnamed file, and is replayed if the name is taken. The replay took that file's data intervals for what was written, but maintenance stores small holes as zeros.

## Fix

The transaction records its own truncations and intervals (`content.Effect`). The unnamed file supplies only the bytes.

## Test

`TestReplayedTransactionKeepsTheBytesBetweenItsWrites` slows the network until maintenance runs during the replay. `TestReplayedTransactionMatchesModel` covers truncations.
