# N64: a token file was readable by all

Found by an independent test of the Go client and the commands.

## How it showed

`token create > FILE 2>&1` left the file with mode 0644.

## Cause

Only an empty file counts as new, and the notice on standard error had already been written.

## Fix

`token create` and `init` change the mode before any output.

## Test

`TestTokenFileIsPrivateWithStandardErrorInIt`.
