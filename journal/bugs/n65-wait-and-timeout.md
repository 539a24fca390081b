# N65: `wait` failed or spun, and `timeout` was capped

Found by an independent test of the Go client and the commands.

## How it showed

`wait` failed after 25 s if it started in an outage, and used a whole core for good after a revocation. With a `timeout` of 2 minutes, a truncation failed after 28 s.

## Cause

The connection's check of the format had one timeout. A revocation is an `ErrUnavailable`, which the wait retried at once. The bound of a whole call was a constant.

## Fix

`wait` repeats that check until its context ends. A revocation, a refused watch and `Client.Close` end it. The bound of a call follows the configured timeout.

## Test

`TestWaitOutlastsAnOutageAtItsStart`, `TestRevocationEndsWait`, `TestCloseEndsWait` and `TestCallsWaitForTheConfiguredTimeout`.
