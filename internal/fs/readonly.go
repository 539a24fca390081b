package fs

import (
	"bytes"

	"google.golang.org/protobuf/proto"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// maxReaderFieldCount is the most fields in a key that a reader writes.
const maxReaderFieldCount = 2

// IsReadOnly reports whether the client's credential permits no change of files.
func (f *FileSystem) IsReadOnly() bool { return f.kv.IsReadOnly() }

// IsReaderOperation reports whether a client that changes no file can need
// operation: a test, or a change of its own sessions, pins, subscriptions or leases of long reads.
// isOwned tells whether the ID of a session or a lease is that client's.
func IsReaderOperation(operation *wire.Operation, isOwned func(id uint64) bool) bool {
	if !operation.IsMutation() {
		return true
	}
	group, key := operation.Group, operation.Key
	if schema.IsInode(group) && bytes.Equal(key, schema.OrphanKey()) {
		return proto.Equal(operation, buildPinChangeNotice(group))
	}
	id := schema.ParseTrailingID(key)
	if schema.IsInode(group) {
		// A long extension would delay the writers after a failover, and keep the key after its session.
		isShortRegistration := bytes.Equal(key, schema.SubscriberKey(id)) && operation.GetUpdate() == nil &&
			operation.GetPut().GetField(wire.SubscriberFieldExtension) <= int64(wire.MaxSubscriptionExtension)
		isReaderKey := bytes.Equal(key, schema.PinKey(id)) || isShortRegistration || bytes.Equal(key, schema.ViewLeaseKey(id))
		return isOwned(id) && isReaderKey && isSmallMutation(operation)
	}
	// A key of the pin index has the session before the inode.
	if sessionID := schema.ParseTrailingID(key[:max(0, len(key)-8)]); bytes.Equal(key, schema.PinIndexKey(sessionID, id)) {
		id = sessionID
	} else if !bytes.Equal(key, schema.HeartbeatKey(id)) && !bytes.Equal(key, schema.EndedSessionKey(id)) {
		return false
	}
	return isOwned(id) && group == schema.GetSessionGroup(id) && isSmallMutation(operation)
}

// isSmallMutation reports whether operation affects only its own key, and stores no bytes in it.
func isSmallMutation(operation *wire.Operation) bool {
	if put := operation.GetPut(); put != nil {
		return len(put.Data) == 0 && put.Payload == nil && len(put.Fields) <= maxReaderFieldCount
	}
	return operation.GetUpdate() != nil || operation.GetDelete() != nil
}
