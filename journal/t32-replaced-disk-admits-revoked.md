# T32: a node with a replaced disk admitted revoked credentials

Found by an independent test of the operator's procedures.

**Symptom.** For about a second after its start, the first node accepted a revoked administrator, whose new token then spread to all nodes.

**Cause.** `init` writes no address of another node, so the empty registry had nobody to ask and counted as synchronized.

**Fix.** A registry that was not loaded from its file is incomplete until one exchange has succeeded, in either direction. Until then it is not saved, and clients wait. An exchange between two such nodes counts too, or a cluster whose registries are all lost would never admit a client again.

**Cost.** Such a node serves no client while it reaches no peer. It has no replica then.

**Test.** `TestNodeWithoutARegistryAdmitsNoClientUntilAnExchange`.
