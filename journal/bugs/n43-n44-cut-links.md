# N43, N44, T8: one cut link fails calls and repairs

Found by independent tests of the store, of recorded histories and of calls during faults.

**Symptoms.** With a connected majority, `open` for reading, revocations, large writes, compaction and renames gave `EIO` or stalled for as long as one link was cut. The repair after a node's failure stopped too.

**Cause.** Only range requests were forwarded, only by a follower of that range, and without their subscriptions. Everything else needed the direct link:

| Sender | Needed a direct link for |
|---|---|
| Client, or a node as a client | Recall polls, payloads and fragments, log appends, tails and fences, operators' calls to one node |
| Node | Raft messages, heartbeats, snapshots, backfill, surveys, placement actions, gossip, access records |

**Fix.** One mechanism below all of them (`net/rpc/path.go`, `tunnel.go`). A sender that finds a node unreachable probes it through other nodes, and then opens its connections as tunnels through one that answers. A relay uses its own path, so a tunnel has up to three relays. TLS runs end to end. Three successful direct probes in a row end the detour. A follower also forwards subscriptions now, which covers the time of the search.

Forwarding each method was rejected: each would need its own authorization, memory accounting and tests, and the next method would be forgotten again.

**Cost.** A cut stalls calls for about 1 s. The relay carries the link's traffic. While a node is down, each of its callers makes a handshake with a relay every 0.25 s at first, and every 4 s after 8 s. `testcluster` and half of the simulation's seeds run without relays, because a relay hides a blocked link from the protocols above it.

**Tests.** `TestCallsSucceedDespiteLinkFault` (`internal/fs`), `relay_test.go` (`net/rpc`), `TestClientCutOffFromLeaderSubscribesThroughFollower`.
