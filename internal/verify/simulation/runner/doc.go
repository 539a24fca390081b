// Package runner builds the deterministic test binary of package simulation, and
// runs each seed in a process of its own.
//
// testing/synctest virtualizes time, but leaves the order of goroutines, of select
// cases and of map iteration to chance. The binary is therefore built with
// "go test -overlay" over patched copies of a few files of the Go runtime:
//
//   - One seeded generator supplies every random value, and the hash keys are fixed.
//   - The goroutines of the bubble have their own run queue, from which the
//     scheduler draws at random. There is no time slice.
//   - sync.Mutex.Lock may yield, or stall for some virtual time, so goroutines
//     interleave between their critical sections. It also pauses simulated processes.
//   - A goroutine that waits for a mutex lets virtual time advance, so a disk can
//     be slow while its caller holds one.
//   - Neither an address nor a garbage collection changes the order of anything.
//
// A patch replaces exact text, and the build fails if that text is absent, so a new
// release of Go cannot silently remove the determinism. The same mechanism plants bugs.
//
// The go command refuses overlays beneath GOMODCACHE, so the toolchain must be an
// installed one, and not one that GOTOOLCHAIN has downloaded.
package runner
