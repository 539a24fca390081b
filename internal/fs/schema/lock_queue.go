package schema

import (
	"encoding/binary"
	"slices"
)

// LockQueuePrefix returns the prefix of the waiters for the lock that encodedRequest describes.
func LockQueuePrefix(encodedRequest []byte) []byte { return append([]byte("wq"), encodedRequest...) }

// LockWaiterKey returns the key of a waiter that arrived at timestamp. Its predecessors follow it, the nearest first.
func LockWaiterKey(queuePrefix []byte, timestamp int64, sessionID uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(slices.Clip(queuePrefix), ^uint64(timestamp)), sessionID)
}

// LockWaiterIndexPrefix returns the prefix under which each LockWaiterKey of sessionID is repeated.
func LockWaiterIndexPrefix(sessionID uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte("ws"), sessionID)
}
