# T32: a node with a replaced disk admitted revoked credentials

Found by an independent test of the operator's procedures.

**Symptom.** For about a second after its start, the first node accepted a revoked administrator, whose new token then spread to all nodes.

**Cause.** `init` writes no address of another node, so the empty registry had nobody to ask and counted as synchronized.

**Fix.** A registry that was not loaded from its file is incomplete until an exchange with a complete one has succeeded, in either direction. Until then it is not saved, and clients wait. So does every call of the node role but the exchange. It is also complete once every member has answered, or a cluster whose registries are all lost would never admit a client again.

**Failed attempt.** The first fix counted an exchange between two incomplete registries, and exempted the node role. An independent test was admitted through two empty disks, and with the credential of a retired server.

**Cost.** Such a node serves no client while it reaches no peer with a registry.

**Limit.** A peer that has itself missed a revocation passes on a registry without it ([K39](../../README.md#known-issues)).

**Tests.** `TestNodeWithoutARegistryAdmitsNoClientUntilAnExchange`, `TestNodesWithoutARegistryWaitForEveryMember` and `TestCallOfTheNodeRoleWaitsForTheRevocations`.
