# Replacing the CA

**Problem.** Every node holds the CA key, so a copy of one node's credential controlled the cluster forever (K39). The only remedy was to copy the data to a new cluster.

**Options.** They were compared on paper, and only the last was built.

| Option | Why not |
|---|---|
| Accept only the credentials in the registry | The holder of the key can issue a certificate with a listed ID. |
| The operator copies a new key to each node, and joins each worker again | It is the only one that resists an attacker who stays on the network, but it takes a step on each of 2,000 machines, and a remount. |
| Three phases: distribute the trust, issue, retire | One more wait for every machine. |
| The former CA signs its successor | Chosen. A machine that has heard nothing already trusts the successor, so two phases suffice. |

**Decisions.**

- The state is the credential file alone: the CA, and a former CA while that is trusted. In the registry, a restore of the data directories would have undone it.
- A successor states its generation and the digest of the first CA in its subject. The cluster keeps its fingerprint, and no chain grows.
- Two concurrent commands can create two successors. Both descend from the trusted former CA, so their nodes still connect, and the one with the higher digest wins. No consensus is needed, like everywhere else in package `access`.
- A credential counts as renewed when its holder reports the CA in its *file*. Counting the issue of a certificate would lock out a machine whose command could not write that file.
- The retirement revokes what it locks out, instead of adding a state to the lists.

**Cost.** Each client asks one node for its revision every 10 s, and each command once.

**Measured.** `TestReplacementOfTheCALocksOutItsFormerKeyAndFailsNoCall` runs the manual's procedure on three nodes, beside two writers on a mount that check every answer, and then restarts each node. It has not run on a large cluster.
