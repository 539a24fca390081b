package schema

import (
	"bytes"
	"encoding/binary"
)

// LockWaitFieldInode is the inode on which the call of a LockWaitKey waits. The data of that key is the requested lock.
const LockWaitFieldInode = 0

// LockWaitPrefix returns the prefix of each LockWaitKey of sessionID, in the group of that session.
func LockWaitPrefix(sessionID uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{'w'}, sessionID)
}

// OwnerLockWaitPrefix narrows LockWaitPrefix to the calls of ownerID.
func OwnerLockWaitPrefix(sessionID, ownerID uint64) []byte {
	return binary.BigEndian.AppendUint64(LockWaitPrefix(sessionID), ownerID)
}

// LockWaitKey returns the key of one call that has waited for a record lock since timestamp.
func LockWaitKey(sessionID, ownerID uint64, timestamp int64, nonce uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(OwnerLockWaitPrefix(sessionID, ownerID), uint64(timestamp)), nonce)
}

// IsLockWaitOlder orders two results of LockWaitKey by timestamp and nonce.
func IsLockWaitOlder(key, otherKey []byte) bool {
	prefixLength := len(OwnerLockWaitPrefix(0, 0))
	return bytes.Compare(key[prefixLength:], otherKey[prefixLength:]) < 0
}
