# N50: a renewal used only the nodes of the last one

Found by an independent test of the Go client and the commands.

## How it showed

After all nodes that a mount knew at its last renewal were replaced, it never renewed again, and failed for good when its certificate expired.

## Cause

The renewer had its own list of addresses, which only a successful renewal updated.

## Fix

It first tries the nodes to which the client is connected now.

## Test

`TestRenewalOutlivesTheNodesKnownAtTheStart`.
