// Package memnet is an in-memory rpc.Network with injectable faults. It works
// inside and outside a testing/synctest bubble, and starts no goroutine of its own.
//
// A Network joins named endpoints, one for each simulated process. An address
// is any string, and belongs to the endpoint that last listened on it.
//
// Connections behave like TCP: ordered byte streams with a bounded buffer. A
// blocked link is silent. It returns no error, holds the bytes in transit, and
// delivers them if it heals before the connection is closed. Faults that apply
// to whole messages, such as duplication, are drawn here and applied by rpc.Client.
//
// Random values come from the seed. A run is reproducible to the extent that
// the order of its goroutines is.
//
// One mutex, Network.mutex, guards all state.
package memnet
