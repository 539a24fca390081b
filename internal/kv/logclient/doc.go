// Package logclient is the client of the logs of write delegations.
//
// A log is a key in a range of three voters, and the records that those nodes store for
// it outside Raft (package recordlog). A record is durable once two nodes have synced it
// and every earlier record. A log has three kinds of user:
//
//	user        calls                      files
//	----------  -------------------------  -----------------------------------------------
//	holder      OpenLog, Writer, CloseLog  placement.go, writer.go, spare.go, transport.go
//	stat        ReadLogTails               tail.go
//	revocation  FenceLog                   fence.go
//
// Each user needs two of the three nodes, so a reader's nodes include one of the writer's.
// The records of all Writers of a Client share their calls to each node (coalesce.go, sharing.go).
package logclient
