# Tokens, credentials and revocation

There was one certificate per role, copied by hand and valid for ten years. Nothing could be revoked without
replacing all of them, and any client could send any store request, including the prepare and resolve steps
of the commit protocol. No option below was timed; the reasons are about failure cases.

## Where the CA key and the revocations live

| Option | Verdict |
|---|---|
| The key on the first machine | Its loss ends all joins, and 90 days later the cluster. |
| Key and records in the system range | Not built. The first three nodes must join before any range exists, so tokens would need a second path. A node must authenticate its peers to elect that range's leader, so it needs a local copy anyway. Every scan, snapshot and checksum would need a filter against workers. |
| Each node an intermediate CA | Not built. Revoking a node would revoke the machines that joined through it, and chains grow with each generation of nodes. |
| The key on every node, the records in a file that nodes merge | Chosen. Records only move forward, so they need no consensus, and the store is not involved at all. |

The price is that a node's credential is the cluster's root secret, and that a revocation reaches a node
that is cut off only when it returns. Tokens cannot be single-use, which would need consensus.

Revoking the credentials that were issued after their token's revocation was rejected: it compares the
clocks of two nodes, and a wrong result would lock out a legitimate machine for good.

## Forming the cluster

`init` used to call three waiting nodes, which already needed certificates. Now it works offline, and the
first node forms the cluster when enough nodes have joined. The request is a file in the data directory and
not a setting, so a first node with a new disk does not form a second cluster. It takes all nodes that have
joined and not the first three, so that a repetition includes any member that a crash has left.

The first tests failed because a client could connect between the first elections and the creation of the
root directory, which the blocking `init` had hidden. Clients now wait for the root.

## The read-only role

A reader has to write: heartbeats, pins and the leases of long reads. Permitting those groups or key prefixes
would let it end another session, which frees unlinked files that are still open there, and to abort any
request whose ID it reads in a commit record. The IDs of its sessions, leases and requests therefore begin
with 24 bits of its credential's ID, and a node checks that without reading any state. The check is a hook of
the RPC server, so it precedes forwarding and the store still knows nothing of files or roles.

Readers get no locks. A file's lock table is one value that clients rewrite, so a node could not tell a shared
lock from the removal of another's.

## Renewal after expiry

Refusing an expired certificate would strand every worker that was off for two months. Accepting only the
latest certificate of a credential would strand one that crashed between the answer and its save. Any
unrevoked certificate renews for a year after its expiry, so revocation is the only way to exclude a machine.

## Refusals

A TLS alert has no text, so the server completes the handshake, verifies the client itself, and sends the
cause in place of its preface. At first only the refused call failed at once. A revoked mount then waited
25 s for the outcome of its last write, which it can never learn: one test took 31 s in place of 4 s. A
revocation is now a permanent state of the RPC client.
