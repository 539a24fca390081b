package engine

import (
	"encoding/binary"
	"math"
)

// Table is the first byte of every engine key.
type Table byte

// Tables that belong to the node. Their owners define the rest of the key.
const (
	// TableDelegationLog holds the records of delegations' logs.
	TableDelegationLog Table = 'D'
	// TableEngine holds the positions in the write-ahead log that have been flushed.
	TableEngine Table = 'E'
	// TableNode holds the identity and the other records of the node.
	TableNode Table = 'N'
	// TablePayload holds the index of the payload store.
	TablePayload Table = 'P'
	// TableReplica holds each replica's descriptor and Raft state, by range ID.
	TableReplica Table = 'R'
	// TableLog holds the Raft logs, by range ID.
	TableLog Table = 'L'
)

// Tables whose keys continue with a big-endian group. A row belongs to the
// range that contains its group, so a split rewrites nothing.
const (
	// TableLatest holds the current wire.Value of each key.
	TableLatest Table = 'v'
	// TableHistory holds the superseded versions that a hold or a named snapshot needs.
	TableHistory Table = 'h'
	// TableLock holds prepared operations.
	TableLock Table = 'k'
	// TableRecord holds request outcomes and commit records.
	TableRecord Table = 't'
	// TableMark is the work index.
	TableMark Table = 'm'
	// TableRetained is the retained index: the keys whose work waits for the deletion of a named snapshot.
	TableRetained Table = 'n'
	// TableProposer holds, in the first group of a range, each wire.Proposer that has left the range's state.
	TableProposer Table = 'o'
	// TableReference holds a wire.PayloadReference for each row that has a
	// payload. Its engine key is the holder of that payload in the payload store.
	TableReference Table = 'p'
	// TableUsage holds rows of wire.UsageCounter, in groups that are or were the first of a range.
	TableUsage Table = 'u'
)

// firstReplicatedTable follows the tables of the node, which are upper-case letters. Every later table is in GroupTables.
const firstReplicatedTable = 'a'

func isReplicatedKey(key []byte) bool {
	return len(key) > 0 && key[0] >= firstReplicatedTable
}

// GroupTables lists the tables that a Raft snapshot carries.
var GroupTables = []Table{TableHistory, TableLock, TableMark, TableRetained, TableProposer, TableReference, TableRecord, TableUsage, TableLatest}

// GroupPrefixLength is the length of the table byte and the group.
const GroupPrefixLength = 9

// EncodeKey returns the engine key of key within group.
func EncodeKey(table Table, group uint64, key []byte) []byte {
	engineKey := make([]byte, GroupPrefixLength+len(key))
	engineKey[0] = byte(table)
	binary.BigEndian.PutUint64(engineKey[1:], group)
	copy(engineKey[GroupPrefixLength:], key)
	return engineKey
}

// DecodeKey is the inverse of EncodeKey. The returned key aliases engineKey.
func DecodeKey(engineKey []byte) (group uint64, key []byte) {
	return binary.BigEndian.Uint64(engineKey[1:]), engineKey[GroupPrefixLength:]
}

// GetGroupSpan returns the engine keys [start, end) of the groups [firstGroup, lastGroup].
func GetGroupSpan(table Table, firstGroup, lastGroup uint64) (start, end []byte) {
	start = EncodeKey(table, firstGroup, nil)
	if lastGroup == math.MaxUint64 {
		return start, []byte{byte(table) + 1}
	}
	return start, EncodeKey(table, lastGroup+1, nil)
}
