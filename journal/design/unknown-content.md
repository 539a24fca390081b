# Commands of a later version

## Problem

Apply stopped only on an unknown command. The decoder reads an unknown member of a oneof as an absent one, so an unknown mutation was skipped. An unknown condition was false, an unknown field change did nothing, an unknown extent mode inserted without clipping, and an unknown hold action acquired a hold. A leader also passed on the unknown fields of a client's request. Replicas of two versions would have diverged without an error.

## Options

The times are for the command of one small write, which has 11 messages (`go test ./internal/net/wire -bench CheckKnown`, one run on a busy machine).

| Option | Cost | Verdict |
|---|---|---|
| A failing default in each `switch` | None | Misses every new field of a known message, and fails in the middle of a command. |
| Test the unknown fields of each message by hand | Not built | Each new message needs a line that nobody is reminded of. |
| Walk the message with `protorange` | 9.4 µs and 34 allocations, for the walk alone | Too slow for every apply on every replica. |
| Scan the encoded bytes against the descriptors | Not built | A handler gets the decoded request, and wrapping its type would have bypassed the authorization, which switches on that type. |
| Walk the generated structs with a plan for each type | 0.67 µs and no allocation | Chosen. |

`wire.CheckKnown` runs on each request before anything is proposed, on each command before it is evaluated, on entry headers, and on the state, the locks and the values that a snapshot brings. Its test derives every field from the schema, so it covers fields that are added later.

A reserved field passes. A log that an earlier version wrote would otherwise stop the version that removed the field.

## Consequence

A program can no longer add an optional hint to a `RangeRequest` and expect an earlier node to ignore it.
