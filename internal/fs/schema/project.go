package schema

import "encoding/binary"

// ConversionGroup holds the directories whose entries may lack their project.
const ConversionGroup uint64 = 18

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
