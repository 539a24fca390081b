# N63: clients without write access exhaust a node's memory

**Found by** independent tests of access control and of the cluster. 24 connections without a certificate took a node to 1.8 GiB, and one read-only request of 24 MB to 4.1 GiB.

**Cause.** Every connection could queue 64 MiB of refusals, and nothing limited their number. A request could have 64 MiB, and its decoded form is up to 75 times as large. All roles shared one budget for calls and responses.

**Fix.**

- At most 512 connections are in their handshake or without a valid certificate. A further one waits until the oldest is 2 s old, and then replaces it. Refusing new ones would let anyone lock out all clients.
- Anonymous and read-only clients each have their own budgets. One read-only credential has at most 1,024 connections, 6,144 calls, 4 MiB of requests and 1 MiB in one request on each node. A call counts until its response is written, and one that describes the whole cluster counts as 128.
- The server stops reading from such a client at 16 unsent frames.
- A request to the store has at most 6 MiB and 2,048 reads, in every role.

**Cost.** A read-only machine can have at most 6,144 waits on one node. Under a flood of anonymous connections, new connections are accepted at 256 a second.

**Tests.** Those of `net/rpc/quota_test.go`, and `TestReadsOfOneRequestAreLimitedButNotThoseOfOneCall`.
