// Package identity decides which cluster a store belongs to, and whether the store may be used.
//
// It separates two questions. Whether a disk has lost acknowledged state is a fact, which a
// marker or a peer's write counter proves. Which history should continue is the intent of an
// operator, who states it with a command. Nothing here infers a restore.
//
// # States
//
// Each store has one durable wire.StoreState (store.go), and ComputeNextState decides each transition.
//
//	ACTIVE      has no evidence against it. It votes and serves.
//	UNVERIFIED  may be a copy, or was restored. It waits until all its range peers have confirmed it.
//	FENCED      is proven to be outdated. It answers only a wire.StoreReport.
//
// A fenced node replaces its store by itself only under the majority rule (replacement.go).
//
// # Cluster IDs
//
// Processes with different cluster IDs exchange no frame (greeter.go). Store.Restore derives a
// new ID, so the restored nodes are separated from the nodes that continued after the backup. Once
// the restore is announced, its nodes tell each process with a superseded ID so, and such a node
// fences itself. Two members of one cluster also compare their write counters in the handshake.
//
// # Invariants
//
//  1. Only Store.Restore changes the cluster ID of a store.
//  2. Only an ACTIVE store votes by its own log or answers clients.
//  3. Proof fences durably. No message or timer makes that store ACTIVE again.
//  4. Without an operator's command, the replaced stores of a range always leave a
//     majority of intact voters, and no acknowledged write is destroyed.
//  5. No decision uses a wall clock, the order of starts or gossiped liveness.
//  6. A power loss never fences, and any live majority serves.
package identity
