package schema

import (
	"encoding/binary"
	"time"
)

// ConversionGroup holds the directories whose entries may lack their project.
const ConversionGroup uint64 = 18

// UsageGroup holds what the coordinator of the quotas derives from the usage. It rebuilds a lost key.
const UsageGroup uint64 = 19

// The fields of an AllowanceKey. AllowanceFieldCeiling less AllowanceFieldAvailable is the sum of all reservations so far.
const (
	// AllowanceFieldAvailable is the number of bytes that clients may still reserve. A reservation lowers it.
	AllowanceFieldAvailable = iota
	// AllowanceFieldCeiling is the limit, less the usage, plus AllowanceFieldExpired.
	AllowanceFieldCeiling
	// AllowanceFieldExpired is the sum of the reservations whose commits are in the usage, or have failed.
	AllowanceFieldExpired
)

// ReservationLifetime covers the commit that follows a reservation, a change of its range's leader, and the collection of its usage.
const ReservationLifetime = 3 * time.Second

// AllowancePrefix returns the prefix of every AllowanceKey.
func AllowancePrefix() []byte { return []byte{'a'} }

// AllowanceKey returns the key, in UsageGroup, from which clients reserve the bytes of a project with a limit of bytes.
func AllowanceKey(project uint64) []byte {
	return binary.BigEndian.AppendUint64(AllowancePrefix(), project)
}

// RangeUsagePrefix returns the prefix of every RangeUsageKey.
func RangeUsagePrefix() []byte { return []byte{'r'} }

// RangeUsageKey returns the key, in UsageGroup, whose data is the last wire.UsageReport of the projects in the range that begins at firstGroup.
func RangeUsageKey(firstGroup uint64) []byte {
	return binary.BigEndian.AppendUint64(RangeUsagePrefix(), firstGroup)
}

// EncodeOwner returns the StatFieldOwner of an inode of userID.
func EncodeOwner(userID uint32) int64 { return int64(userID) + 1 }

// QuotaPrefix returns the prefix of the keys of wire.QuotaGroup.
func QuotaPrefix() []byte { return []byte{'q'} }

// QuotaKey returns the key, in wire.QuotaGroup, whose data is the wire.Quota of project.
func QuotaKey(project uint64) []byte { return binary.BigEndian.AppendUint64(QuotaPrefix(), project) }

// QuotaStateKey returns the key, in EpochGroup, whose data is the wire.QuotaState. A heartbeat reads it with the epoch.
func QuotaStateKey() []byte { return []byte{'q'} }

// UsageCorrectionKey returns the key, in CounterGroup, that each correction of the usage changes.
func UsageCorrectionKey() []byte { return []byte{'u'} }

// ConversionPrefix returns the prefix of the keys of ConversionGroup.
func ConversionPrefix() []byte { return []byte{'c'} }

// ProjectConversionPrefix narrows ConversionPrefix to the directories that enter or leave project.
func ProjectConversionPrefix(project uint64) []byte {
	return binary.BigEndian.AppendUint64(ConversionPrefix(), project)
}

// ConversionKey returns the key of a directory that has entered or left project.
func ConversionKey(project, directory uint64) []byte {
	return binary.BigEndian.AppendUint64(ProjectConversionPrefix(project), directory)
}
