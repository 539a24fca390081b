package raftlog

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// NewEntry returns a proposal. Its data is the length of header, header and command.
func NewEntry(header *wire.RaftEntryHeader, command []byte) (*raftpb.Entry, error) {
	encodedHeader, err := header.MarshalVT()
	if err != nil {
		return nil, err
	}
	data := make([]byte, 0, binary.MaxVarintLen32+len(encodedHeader)+len(command))
	data = binary.AppendUvarint(data, uint64(len(encodedHeader)))
	return &raftpb.Entry{Data: append(append(data, encodedHeader...), command...)}, nil
}

// NewMembershipEntry returns the proposal of change, with header as its context.
func NewMembershipEntry(header *wire.RaftEntryHeader, change *raftpb.ConfChangeV2) (*raftpb.Entry, error) {
	encodedHeader, err := header.MarshalVT()
	if err != nil {
		return nil, err
	}
	data, err := proto.Marshal(&raftpb.ConfChangeV2{Transition: change.Transition, Changes: change.Changes, Context: encodedHeader})
	return &raftpb.Entry{Type: raftpb.EntryConfChangeV2.Enum(), Data: data}, err
}

// DecodeEntry returns the header and the command of entry. An empty header is
// nil. command aliases the entry, and is nil only for an entry without a command.
func DecodeEntry(entry *raftpb.Entry) (header *wire.RaftEntryHeader, command []byte, err error) {
	var encodedHeader []byte
	if entry.GetType() == raftpb.EntryConfChangeV2 {
		var change raftpb.ConfChangeV2
		if err := proto.Unmarshal(entry.Data, &change); err != nil {
			return nil, nil, fmt.Errorf("decode membership change at index %d: %w", entry.GetIndex(), err)
		}
		encodedHeader = change.Context
	} else if len(entry.Data) > 0 {
		headerLength, prefixLength := binary.Uvarint(entry.Data)
		if prefixLength <= 0 || headerLength > uint64(len(entry.Data)-prefixLength) {
			return nil, nil, fmt.Errorf("entry at index %d has an invalid header length for its %d bytes", entry.GetIndex(), len(entry.Data))
		}
		encodedHeader, command = entry.Data[prefixLength:][:headerLength], entry.Data[prefixLength:][headerLength:]
	}
	if len(encodedHeader) == 0 {
		return nil, command, nil
	}
	header = &wire.RaftEntryHeader{}
	if err := cmp.Or(header.UnmarshalVT(encodedHeader), wire.CheckKnown(header)); err != nil {
		return nil, nil, fmt.Errorf("decode header of entry at index %d: %w", entry.GetIndex(), err)
	}
	return header, command, nil
}

// ConvertToWire returns the form of entry that is sent and stored. It shares the data.
func ConvertToWire(entry *raftpb.Entry) *wire.RaftEntry {
	return &wire.RaftEntry{Term: entry.GetTerm(), IsMembershipChange: entry.GetType() == raftpb.EntryConfChangeV2, Data: entry.Data}
}

// ConvertFromWire is the inverse of ConvertToWire.
func ConvertFromWire(entry *wire.RaftEntry, index uint64) *raftpb.Entry {
	converted := &raftpb.Entry{Term: &entry.Term, Index: &index, Data: entry.Data}
	if entry.IsMembershipChange {
		converted.Type = raftpb.EntryConfChangeV2.Enum()
	}
	return converted
}
