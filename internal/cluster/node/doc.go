// Package node assembles one storage node, and creates and inspects clusters.
//
// # Life cycle
//
// A node with an empty disk draws a random node ID and waits. It creates a cluster
// only after RequestFormation, because a node that has lost its disk looks the same. It
// becomes a member when it receives a wire.ClusterMembership, from Initialize or
// from one of its Config.JoinAddresses. Either way it stores the cluster's
// manifest and creates those initial replicas that the manifest assigns to its
// ID. A node that is not in the manifest starts with none, and placement fills it.
//
// A member stores the addresses of its peers, so it restarts without join
// addresses and without any range being available.
//
// When the disk proves to be older than writes that the node has acknowledged, the
// node must not vote again under its ID. It fences its store (package identity), and
// then answers only requests for its state (fenced.go). Once the majority rule holds, it renames
// the store and joins with an empty one and a new ID. The old store is deleted only after
// every range has replaced the old ID, which takes a majority of the other replicas.
// If the disk cannot hold both stores, it is deleted once those replicas are complete.
//
// A node whose engine is corrupt or unreadable stops, repairs it and starts again under
// the same ID (repair.go). It replaces a store that it cannot repair, but only
// after each of its ranges has answered a read without it.
//
// A node whose data directory is a copy cannot rely on meeting a peer that saw its
// latest writes, so its replicas stay stopped until all peers have answered. It
// recognizes a copy by markers that follow the write-ahead log (copy.go, *marker*.go).
// verification.go ends that wait. The offline commands Restore and Reset are in restore.go.
//
// # Data directory
//
//	store/engine      the Pebble instance, with the identity
//	store/fence       the proof that the store is outdated, or the space for it
//	store/marker      the marker of the store
//	store/marker-key  encrypts the frame of the log that the marker directory holds
//	store/membership  the node ID, the manifest and the peers, readable without the engine
//	store/payload     the payload store
//	stale-NODE_ID     a former store
//	access            the registry of package access
//	formation         present on the first node until the cluster has formed
//
// # Locks
//
// instance.installMutex is held while a node becomes a member, which waits for
// the disk but not for the network. Nothing else here takes a lock.
package node
