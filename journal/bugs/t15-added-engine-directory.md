# T15: `--engine-directory` stopped the existing drives

Found by an independent test of the operator's tools.

## How it showed

After a drive was added with that flag, every former drive exited at its next start.

## Cause

The setting is written for all drives, and a node refused an engine that is not a link.

## Fix

A node keeps an engine that is in its data directory. The setting applies to its next store.

## Test

`TestAddedDriveKeepsTheServersDomainAndEngines`.
