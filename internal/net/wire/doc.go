// Package wire defines the protobuf messages that processes exchange and that
// the store writes to disk. "make generate" rebuilds the *.pb.go files.
//
// A key is a pair of a 64-bit group and a byte string. Ranges are intervals of
// groups, so the keys of one group always share a Raft log. A timestamp is a
// count of nanoseconds near Unix time, assigned by a range at apply.
package wire
