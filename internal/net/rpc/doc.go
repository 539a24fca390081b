// Package rpc carries protobuf calls and one-way messages over mutual TLS.
//
// # Frames
//
// A connection begins with a TLS handshake and a preface that holds the wire
// version, or the cause of a refusal. Greetings then compare the cluster IDs
// (greeting.go). Frames follow: a fixed header, a protobuf message and an optional
// attachment. An attachment is raw bytes in a buffer.Buffer. It is encrypted
// from the sender's buffer and arrives in an aligned buffer of the receiver,
// without passing through protobuf. Calls are multiplexed by a call ID.
//
// A frame is never interleaved with another. Instead, a Client has separate
// connections for each Class, opens them on demand and closes them when idle.
//
// # Outcomes
//
// A call is transmitted at most once. ErrNotSent means that no handler ran.
// ErrUnreachable and a context error leave the outcome unknown: the handler may
// have run, or may run later. The caller decides whether to retry.
//
// # Liveness
//
// A Client has no timeout for a call, because a handler may wait indefinitely.
// It requires bytes from the peer instead. While it expects an answer it sends a
// ping after 100 ms without a byte. Package detector defines the timeouts below,
// which grow with the round trips of each peer.
//
// After 600 to 700 ms without a byte on any connection, the peer is suspected
// (suspicion.go). Its calls fail, except for transfers, and later calls fail at once
// with ErrNotSent. Its connections stay open, and its next byte ends the suspicion.
// After 5 s, or when a dial fails, the peer has failed. Its connections then close,
// and calls fail until a background probe completes a handshake.
//
// A connection that has been reset only at the server fails with its next packet, which is a ping,
// or a TCP keepalive probe during the handshake. A connection whose packets are dropped closes
// after detector.FailureTimeout, which its own wait can raise to about 30 s.
//
// A connection whose calls are all long polls expects an answer only every 2 s, which
// adds that time to the detection until any other frame is sent to the peer.
//
// A ping can wait behind other frames, so a server also sends pongs without a
// ping: while it receives a long transfer, and while it has stopped reading for
// lack of attachment memory. A server closes the connection of a client that sends
// no byte for 3 s within a frame, or for 10 s with calls in progress, which
// cancels that client's handlers.
//
// # Queues
//
// While a request arrives slowly, or its handler waits in a queue that advances (clock.BeginQueueWait), the server reports
// that once a second, and before the response. Each report restarts the timeouts of the caller (clock.WithCallTimeout).
// Keepalives (clock.WithKeepaliveTimeout) reach the caller in the same way.
//
// A server computes only a few TLS handshakes at once. It sends a notice every 2 s to each client that waits, which
// restarts the timeouts of that connection and of its calls (handshake_queue.go, handshake_wait.go).
//
// # Relays
//
// With ClientConfig.ListRelays, a Client also probes a peer through other servers
// once a direct connection has failed. If one of them reaches it, the peer is reachable again, and its
// connections are tunnels through that relay until the direct path works. TLS
// runs end to end. Every method thereby works across a cut link, and no caller
// forwards anything itself.
//
// Such a Client uses only paths that carry full-size packets. Each probe has a
// large ping, and so do all connections of a peer when one of them stalls.
//
// # Memory
//
// classBudget bounds the requests in a server, and maxQueueBytes the one-way
// messages and responses that wait on a connection. A queued request is bounded
// by its blocked caller, and leaves the queue if that caller cancels. The
// server does not know the length of a response before its handler returns, so
// a handler that allocates a large one calls ReserveResponse first, or
// GrowResponse while it builds it.
//
// Read-only credentials and enrollment connections each have separate budgets,
// of which a clientQuota gives one client only a part. anonymousSet bounds the
// connections that have shown no valid certificate, except for those in the handshakeQueue.
//
// # Lock order
//
//	Client.mutex, handshakeWaits.mutex (leaves)
//	peer.mutex -> frameWriter.mutex
//	Server.mutex, serverConnection.mutex, quotaTable.mutex, anonymousSet.mutex, socket.outputMutex (leaves)
//
// No goroutine waits for the network while it holds one of them.
package rpc
