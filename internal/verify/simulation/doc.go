// Package simulation runs a whole cluster and its clients in one process, under
// faults that a seed determines, and checks what the clients saw.
//
// # A run
//
//  1. The seed draws a scenario: the size of the cluster, and a subset of the
//     workloads, of their calls and of the faults. A subset reaches states that
//     the full mix would keep interrupting (swarm testing).
//  2. Clients make calls in bursts, so that calls overlap. Faults start during
//     bursts, so that they meet calls in progress.
//  3. Every fault ends. Each client must make progress again, and fsck must find
//     no damage and no difference between replicas.
//  4. Some seeds delete everything, and no row or payload may remain.
//  5. The history of each file and of the namespace must be linearizable.
//
// A call that fails with EIO has an unknown outcome. It may take effect or not,
// but not after a later call of that client on the same inode has succeeded.
//
// # Scheduling
//
// Run works only in the binary that package runner builds, where the seed also
// determines the order of all goroutines. A goroutine there loses the processor
// only when it blocks or locks a mutex, so this package needs no mutex of its own,
// and the functions of math/rand/v2 are seeded.
package simulation
