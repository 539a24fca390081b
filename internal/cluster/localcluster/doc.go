// Package localcluster runs a cluster on one machine, with each node and mount
// as a background process, and injects faults into it.
//
// No supervisor stays behind. All state is in the cluster directory:
//
//	cluster.toml      the node addresses, the mount count and the extra flags
//	client.toml       the client configuration
//	credential.pem    its credential, in the admin role
//	config/NAME       the configuration directory of a member; see package bootstrap
//	node/INDEX        the data directory of a node
//	marker            the marker directory of all nodes
//	mnt/INDEX         a mount point
//	pid/NAME          the process ID of a member; NAME is node-INDEX or mount-INDEX
//	log/NAME.log      its standard output and standard error
//	debug/NAME        the address of its net/http/pprof server, if enabled
//	control/NAME.*    its requested and applied isolation state
//	lock              held by commands that start processes or stop the cluster
//
// A pid file is only a hint. A process is signaled only if its command line
// names the member's own directory, and only through a pidfd that was opened
// before that check, so a reused process ID is never signaled.
//
// A member inherits a pipe on which it reports readiness, so a start needs no
// polling and fails as soon as the member exits. A node also inherits its
// listening socket, so no other process can take the port between its selection
// and its use. Child is the member's side of this protocol.
package localcluster
