package schema

import (
	"encoding/binary"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// A data group holds the intents of one stripe of one inode, in the replicated or the coded space:
//
//	inode, chunk index, source ID, end offset *    payload; data is the wire.RequestID of the commit
//
// Chunks and stripes divide source offsets, which equal file offsets except for appends and relocated stripes.
const (
	// ChunkSize is the number of bytes in a chunk. No intent crosses a chunk boundary.
	ChunkSize = 4 << 20
	// StripeSize is the number of consecutive bytes that share a data group.
	StripeSize = 4 * ChunkSize
	// FirstRelocatedOffset begins the source offsets from which a writer draws the offsets of a relocated stripe.
	FirstRelocatedOffset = 1 << 61
)

const intentKeyLength = 4 * 8

// GetDataGroup returns the group, in the replicated space, of the stripe that contains sourceOffset.
func GetDataGroup(inode uint64, sourceOffset int64) uint64 {
	return wire.FirstDataGroup | hashStripe(inode, sourceOffset)>>1
}

// GetCodedGroup is GetDataGroup for the coded space.
func GetCodedGroup(inode uint64, sourceOffset int64) uint64 {
	return wire.FirstCodedGroup | hashStripe(inode, sourceOffset)>>3
}

// GetExtentGroup returns the group that holds the first byte of a source extent of inode.
func GetExtentGroup(inode uint64, extent *wire.Extent) uint64 {
	if extent.IsCoded {
		return GetCodedGroup(inode, extent.SourceOffset)
	}
	return GetDataGroup(inode, extent.SourceOffset)
}

func hashStripe(inode uint64, sourceOffset int64) uint64 {
	return mixBits(mixBits(inode) + uint64(sourceOffset/StripeSize))
}

// mixBits is the finalizer of SplitMix64. It is part of the stored format.
func mixBits(bits uint64) uint64 {
	bits = (bits ^ bits>>30) * 0xbf58476d1ce4e5b9
	bits = (bits ^ bits>>27) * 0x94d049bb133111eb
	return bits ^ bits>>31
}

// IsDataGroup reports whether group holds intents.
func IsDataGroup(group uint64) bool { return wire.GetSpace(group).HoldsPayloads() }

// IntentPrefix returns the prefix of the intents of sourceID in the chunk that
// contains sourceOffset. wire.AppendOffset with an end offset completes a key.
func IntentPrefix(inode, sourceID uint64, sourceOffset int64) []byte {
	prefix := binary.BigEndian.AppendUint64(make([]byte, 0, intentKeyLength), inode)
	prefix = binary.BigEndian.AppendUint64(prefix, uint64(sourceOffset/ChunkSize))
	return binary.BigEndian.AppendUint64(prefix, sourceID)
}

// ParseIntentKey returns the inode and the end offset in the key of an intent.
func ParseIntentKey(key []byte) (inode uint64, endOffset int64, isValid bool) {
	if len(key) != intentKeyLength {
		return 0, 0, false
	}
	return binary.BigEndian.Uint64(key), int64(ParseTrailingID(key)), true
}

// ParseIntentSourceID returns the source ID in a key that ParseIntentKey accepts.
func ParseIntentSourceID(key []byte) uint64 { return ParseTrailingID(key[:intentKeyLength-8]) }

// CommitRecordKey returns the key, in the inode's group, of the wire.CommitRecord of id.
func CommitRecordKey(id *wire.RequestID) []byte {
	key := binary.BigEndian.AppendUint64(CommitRecordPrefix(), id.GetSenderId())
	return binary.BigEndian.AppendUint64(key, id.GetSequence())
}

// GarbageRecordPrefix returns the prefix of an inode's wire.GarbageRecord keys.
func GarbageRecordPrefix() []byte { return []byte{'g'} }

// GarbageRecordKey returns the key of the garbage record with the random recordID.
func GarbageRecordKey(recordID uint64) []byte {
	return binary.BigEndian.AppendUint64(GarbageRecordPrefix(), recordID)
}

// GarbageRecordFieldIsDeferredMerge is 1 in a record that has only sparse extents, whose merge has lacked space.
const GarbageRecordFieldIsDeferredMerge = 0

// The fields of a view lease.
const (
	// ViewLeaseFieldTimestamp is the timestamp of the view's snapshot.
	ViewLeaseFieldTimestamp = iota
	// ViewLeaseFieldMissedRenewalCount is raised by maintenance, and cleared by a renewal.
	ViewLeaseFieldMissedRenewalCount
)

// ViewLeasePrefix returns the prefix of an inode's view leases.
func ViewLeasePrefix() []byte { return []byte{'v'} }

// ViewLeaseKey returns the key with which a long read keeps the bytes of its snapshot.
func ViewLeaseKey(leaseID uint64) []byte {
	return binary.BigEndian.AppendUint64(ViewLeasePrefix(), leaseID)
}
