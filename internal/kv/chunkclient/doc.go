// Package chunkclient writes and reads payloads, the bytes that the keys of the data ranges name.
// It calls the members of a range directly, over the routes and connections of a kvclient.Client.
// Package payloadserver describes the protocol.
//
// # Writes
//
// A write sends each member its copy or fragment under a credit of that member (transfer.go), proposes
// the key, and ends once a write quorum has acknowledged one generation of the range (write.go).
// A coded write needs every member, so it returns ErrNotCoded when one has failed, and its
// caller stores the bytes elsewhere. It waits for a member that is only slow (coded_progress.go),
// unless the other members are far faster and have spare capacity (outlier.go).
//
// # Reads
//
// A read asks the one member that should have the bytes. If that member fails or is late, the read takes
// another copy (read.go) or decodes other fragments (coded_read.go), unless that would only add load (read_wait.go).
// If the members cannot restore the bytes, it asks every node for the parts that moves have left behind (search.go).
//
// # Timeouts
//
// The timeout of a transfer restarts whenever an earlier one ends, or its queue at a node advances (progress.go).
package chunkclient
