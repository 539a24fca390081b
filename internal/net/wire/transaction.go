package wire

import (
	"cmp"
	"encoding/binary"
	"time"
)

// Limits of one request.
const (
	MaxTransactionSize = 4 << 20
	MaxKeySize         = 64 << 10
	// MaxOperationCount limits the operations of a transaction, and MaxSharedOperationCount the operations of one with MayShareCommand.
	MaxOperationCount       = 1 << 17
	MaxSharedOperationCount = 32
	// MaxReturnedValueCount limits the operations with ReturnsValue, and so the size of a stored outcome.
	MaxReturnedValueCount = 8
	// MaxReadCount limits ReadRequest.Reads, and ReadRequest.HeldDelegationIds.
	MaxReadCount = 2048
	// MaxSharedAppendLength limits the bytes that one command appends for transactions with MayShareCommand.
	MaxSharedAppendLength = 128 << 10
	// MaxDataSize limits Value.data and Extent.data.
	MaxDataSize   = 1 << 20
	MaxFieldCount = 32
)

// OutcomeRetention is the least time for which an anchor keeps an outcome.
const OutcomeRetention = 40 * time.Second

// RequestKey is the comparable form of a RequestID.
type RequestKey [24]byte

// GetKey returns the comparable form of the ID.
func (id *RequestID) GetKey() RequestKey {
	var key RequestKey
	binary.BigEndian.PutUint64(key[0:], uint64(id.GetTimestamp()))
	binary.BigEndian.PutUint64(key[8:], id.GetSenderId())
	binary.BigEndian.PutUint64(key[16:], id.GetSequence())
	return key
}

// IsYoungerThan orders requests totally by age.
func (id *RequestID) IsYoungerThan(other *RequestID) bool {
	return cmp.Or(
		cmp.Compare(id.GetTimestamp(), other.GetTimestamp()),
		cmp.Compare(id.GetSenderId(), other.GetSenderId()),
		cmp.Compare(id.GetSequence(), other.GetSequence()),
	) > 0
}

// GetTime returns what SET_TO_TIMESTAMP has stored in the committed transaction, in nanoseconds since the Unix epoch.
func (o *Outcome) GetTime() int64 {
	return o.GetTimestamp() - o.GetTimestampOffset()
}

// IsMutation reports whether the operation can change a key.
func (o *Operation) IsMutation() bool {
	return o.GetMutation() != nil || o.GetMarkChange() != Operation_KEEP_MARK
}

// WithConditions adds conditions to the operation and returns it.
func (o *Operation) WithConditions(conditions ...*Condition) *Operation {
	o.Conditions = append(o.Conditions, conditions...)
	return o
}

// WithGuards adds guards to the operation and returns it.
func (o *Operation) WithGuards(guards ...*Condition) *Operation {
	o.Guards = append(o.Guards, guards...)
	return o
}

// WithMark makes the operation add its key to the work index, and returns it.
func (o *Operation) WithMark() *Operation {
	o.MarkChange = Operation_SET_MARK
	return o
}

// WithoutMark makes the operation remove its key from the work index, and returns it.
func (o *Operation) WithoutMark() *Operation {
	o.MarkChange = Operation_CLEAR_MARK
	return o
}

// WithReturnedValue makes the operation return its resulting value, and returns it.
func (o *Operation) WithReturnedValue() *Operation {
	o.ReturnsValue = true
	return o
}

// WithSpaceCheck makes the operation fail on a full disk, and returns it.
func (o *Operation) WithSpaceCheck() *Operation {
	o.NeedsSpace = true
	return o
}
