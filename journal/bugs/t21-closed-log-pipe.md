# T21: nodes and mounts died with the reader of their log

Found by an independent test of the operator's tools.

## How it showed

After journald was stopped and started, every node and mount died at its next log line. systemd took that for a clean exit, and restarted nothing.

## Cause

The Go runtime ends a process with SIGPIPE when a write to standard error meets a closed pipe, even if the parent ignores that signal.

## Fix

Nodes and mounts catch SIGPIPE. Their log lines are lost until they restart.

## Test

`TestNodeOutlivesTheReaderOfItsLog`.
