// Package namedsnapshot is the catalog of named snapshots: the ones that administrators create, and users read as
// DIRECTORY/.snapshots/NAME. They are unrelated to the snapshots of Raft, and outlast the snapshot of a read (kvclient.Snapshot).
//
// # Model
//
// A named snapshot is a timestamp that every metadata range lists. Chunks are immutable, so data ranges take no part.
// The catalog is one key of a system group. A client only records its request there, with a compare-and-swap.
// The leader of that key's range does the work (package coordinator), so another one resumes it after a crash.
//
// A range keeps a superseded version if a listed timestamp lies between the version and its successor (package statemachine).
// The collector keeps a dead chunk if one lies between the chunk and its garbage record (package maintenance). That record
// waits in the range's retained index, from which the leader returns it to the work index once its snapshot is gone.
//
// # Invariants
//
//  1. A ready snapshot is the state at one instant within Catalog.Create.
//  2. A range grants no delegation between the acquisition and the persistence of an attempt.
//  3. After collection, a key has at most one superseded version per snapshot.
//  4. Every chunk that a ready snapshot names exists.
//  5. Every retained chunk has a garbage record.
//  6. A read at a timestamp that its range does not list fails.
//  7. Only the catalog or a recovery deletes a snapshot.
package namedsnapshot
