# U38: open listings exhaust the holds of a range

**Found by** an independent test. 2,100 clients each kept two listings of a large directory open. Every further `readdir` in that range gave `EIO`, also for a minute after those clients had died.

**Cause.** A range has room for 4,096 holds, because each batch rewrites them. Each client took two for each large directory.

**Fix** (`kvserver/hold.go`, `wire/hold_id.go`). From 512 holds on, the leader gives the listings of a directory one **common hold**. An older hold only keeps more versions, and each listing still reads at its own timestamp. Any user renews it, nobody can release it, and it expires a minute after the last renewal. New listings alternate between two such holds every 5 minutes, so that each can expire. The holds of a range now grow with its large directories, and not with the clients. The state machine and the stored formats are unchanged: the kind of a hold is in its ID.

An acquisition can follow the sweep's decision to expire a common hold. It is then refused and repeated. That race has no test.

| Rejected by reasoning | Why |
|---|---|
| A higher limit | Each batch of the range would rewrite more, and the limit would only move |
| Common holds always | Each `rm -r` of a large directory would keep its versions for another minute |
| An ID that the clients compute | A read-only credential could release the hold of others |

**Cost.** In a range with 512 holds, the superseded versions of a listed directory stay for up to a minute after its last listing. A dead client's holds also stay for that minute, but no longer fail anybody.

**Test.** `TestListingsOfManyClientsShareAHold`. `open_listings_exhaust_holds.py` passes.
