// Package gossip gives every node a cache of the whole cluster: the route of
// each range, and the address, liveness and space counters of each node.
//
// Everything here is a hint. A wrong route costs a retry, and a wrong liveness
// costs a needless move, but neither affects an answer. The cache is therefore
// spread by gossip and not stored in a range, so it works while any range is down.
//
// # Entries
//
// The replicas of a range report its route. Routes are ordered by generation, leader
// and term (package routing). A node publishes its own record, and records are
// ordered by version. Merging keeps the newer entry, so it is idempotent and
// commutative, and all caches converge.
//
// A record also carries the node's mode, which an administrator sets at any node.
// It has its own version, and every node stores it with the addresses of its peers.
//
// # Gossip
//
// Each accepted entry gets the next sequence number of the local change log,
// which holds only the newest entry for each range and node. A node exchanges
// the entries after a cursor with three partners, in both directions: at once
// when it has a change, and otherwise once a second with empty messages. One
// partner is its successor in the ring of node IDs, which keeps the graph
// connected and every node monitored. The others are pseudorandom, which keeps
// the diameter logarithmic.
//
// # Liveness
//
// There are no heartbeat records, whose cost would be quadratic. As in SWIM, a
// node that fails to reach a partner marks the partner's record as suspected,
// and a node that sees itself suspected publishes a higher version. Each node
// derives a Liveness from the time for which a suspicion has stood, on its own
// clock. The ring predecessor of a suspected node probes it, which joins the
// sides of a healed partition.
//
// # Space
//
// Each record has the node's space counters (space.go), from which package capacity
// derives how many bytes of files fit.
//
// Cache.saveMutex precedes Cache.mutex, which is never held during a call or a callback.
package gossip
