package schema

import "encoding/binary"

// The system groups of the filesystem.
const (
	// CounterGroup holds the inode counter and the ACL setting.
	CounterGroup uint64 = 16
	// EpochGroup holds the reclamation epoch.
	EpochGroup uint64 = 17
	// FirstSessionGroup begins the SessionGroupCount groups over which sessions
	// are sharded, so that range splits can spread their heartbeats.
	FirstSessionGroup uint64 = 256
	SessionGroupCount uint64 = 16
)

// CounterFieldAllocated is the highest inode counter that any client may use.
const CounterFieldAllocated = 0

// The fields of the epoch key.
const (
	// EpochFieldCurrent rises by one at regular intervals, but not during an outage.
	EpochFieldCurrent = iota
	// EpochFieldSafe is an epoch that every live session has passed.
	EpochFieldSafe
	// EpochFieldFirstOutage begins one field for each session group: the epoch after the last in which it was unavailable.
	EpochFieldFirstOutage
	// EpochFieldRecovery is the epoch by which every running client has replaced a session that the last recovery
	// ended or lost. No inode is reclaimed until the sessions have passed it, and so have pinned their open files again.
	EpochFieldRecovery = EpochFieldFirstOutage + uint32(SessionGroupCount)
)

// SessionTimeoutEpochs is the lag after which a session expires. An epoch ends only after every
// session group has been read or recorded as unavailable, so an outage does not count.
const SessionTimeoutEpochs = 11

// The fields of a heartbeat key.
const (
	// HeartbeatFieldObservedEpoch is the last epoch that the session read, or that followed one of its keepalives.
	HeartbeatFieldObservedEpoch = iota
	// HeartbeatFieldPassedEpoch states that the session has pinned every inode
	// that it opened before that epoch began and still has open.
	HeartbeatFieldPassedEpoch
	// HeartbeatFieldKeepalive is the number of the session's last keepalive, which is a heartbeat without an epoch.
	HeartbeatFieldKeepalive
	// HeartbeatFieldAppliedKeepalive is the number of the last keepalive for which
	// the session monitor has raised HeartbeatFieldObservedEpoch.
	HeartbeatFieldAppliedKeepalive
	// HeartbeatFieldListedEpoch is HeartbeatFieldPassedEpoch for the inodes outside the following intervals.
	HeartbeatFieldListedEpoch
	// HeartbeatFieldFirstUnpinned begins the two bounds of each of HeartbeatIntervalCount intervals. Unused ones are 0.
	HeartbeatFieldFirstUnpinned
)

// HeartbeatIntervalCount keeps a heartbeat within wire.MaxFieldCount.
const HeartbeatIntervalCount = 12

// InodeCounterKey returns the key in CounterGroup from which clients allocate inode numbers.
func InodeCounterKey() []byte { return []byte{'i'} }

// ACLSettingKey returns the key in CounterGroup that exists once inodes may have ACLs.
func ACLSettingKey() []byte { return []byte{'a'} }

// EpochKey returns the key in EpochGroup. It is always marked, so the leader of
// its range advances it.
func EpochKey() []byte { return []byte{'e'} }

// PartialEpochKey returns the key in EpochGroup whose only field is an epoch that every live session has passed,
// except for the InodeSet in its data. That stays true, so it is written only while EpochFieldSafe lags.
func PartialEpochKey() []byte { return []byte{'p'} }

// GetSessionGroup returns the group that holds the keys of sessionID.
func GetSessionGroup(sessionID uint64) uint64 {
	return FirstSessionGroup + sessionID%SessionGroupCount
}

// IsSessionGroup reports whether group holds the keys of sessions.
func IsSessionGroup(group uint64) bool {
	return FirstSessionGroup <= group && group < FirstSessionGroup+SessionGroupCount
}

// HeartbeatPrefix returns the prefix of the heartbeat keys in a session group.
func HeartbeatPrefix() []byte { return []byte{'h'} }

// HeartbeatKey returns the key that exists exactly while sessionID is live.
func HeartbeatKey(sessionID uint64) []byte {
	return binary.BigEndian.AppendUint64(HeartbeatPrefix(), sessionID)
}

// PinIndexPrefix returns the prefix of the keys that list the inodes pinned by sessionID.
func PinIndexPrefix(sessionID uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{'i'}, sessionID)
}

// PinIndexFieldIsDependent is 1 if the pin fences changes that are made under a lock on another inode.
const PinIndexFieldIsDependent = 0

// PinIndexKey returns the key that exists while sessionID has a pin on inode.
func PinIndexKey(sessionID, inode uint64) []byte {
	return binary.BigEndian.AppendUint64(PinIndexPrefix(sessionID), inode)
}

// EndedSessionFieldWasLive is 1 if a recovery has ended the session, whose client may still rely on its subscriber keys.
const EndedSessionFieldWasLive = 0

// EndedSessionPrefix returns the prefix of every EndedSessionKey.
func EndedSessionPrefix() []byte { return []byte{'x'} }

// EndedSessionKey returns the key that asks maintenance to release the pins and locks of sessionID.
func EndedSessionKey(sessionID uint64) []byte {
	return binary.BigEndian.AppendUint64(EndedSessionPrefix(), sessionID)
}

// ParseTrailingID returns the session ID that ends a HeartbeatKey, an
// EndedSessionKey or a PinKey, or the inode that ends a PinIndexKey. It returns
// 0 if key is too short.
func ParseTrailingID(key []byte) uint64 {
	const idLength = 8
	if len(key) < idLength {
		return 0
	}
	return binary.BigEndian.Uint64(key[len(key)-idLength:])
}
