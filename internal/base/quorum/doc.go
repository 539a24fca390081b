// Package quorum is the arithmetic of majorities. It has no state, time or I/O.
//
// A majority is more than half of a set, so any two majorities of one set intersect.
//
// While Raft replaces a voter, its configuration is joint: it has an old and a new set
// of voters, and a decision needs a majority of each. A majority of their union is not
// the same. With the old voters A, B and C and the new voters A, B and D, the pair of A
// and B decides, although it is only half of the four. Tally counts both sets.
//
// wire.RangeDescriptor.HasMajority applies a Tally to the members of a range.
package quorum
