package kvserver

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/kv/mvcc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// validateRequest checks everything that does not depend on the stored state.
func validateRequest(request *wire.RangeRequest) error {
	switch body := request.Body.(type) {
	case *wire.RangeRequest_Transaction:
		return errors.Join(validateTransaction(request.Group, body.Transaction), validateLeasedReads(request.LeasedReads))
	case *wire.RangeRequest_Read:
		return errors.Join(validateReads(body.Read), validateProxyHop(body.Read))
	case *wire.RangeRequest_ReadBytes:
		if read := body.ReadBytes; read.Length == 0 || read.Length > wire.MaxPayloadSize || read.Offset < 0 || read.Offset+int64(read.Length) < 0 {
			return fmt.Errorf("cannot read %d bytes at offset %d; the length must be in [1, %d]", read.Length, read.Offset, wire.MaxPayloadSize)
		}
	case *wire.RangeRequest_Settle:
		return validateID(body.Settle.Id)
	case *wire.RangeRequest_Heartbeat:
		return validateID(body.Heartbeat.Id)
	case *wire.RangeRequest_Reserve:
		if duration := time.Duration(body.Reserve.DurationNanoseconds); duration < 0 || duration > wire.MaxReservationDuration || body.Reserve.ReservationId == 0 {
			return fmt.Errorf("reservation %d lasts %v; the ID must not be 0, and the duration must be in [0, %v]", body.Reserve.ReservationId, duration, wire.MaxReservationDuration)
		}
	case *wire.RangeRequest_Hold:
		if _, isKnown := wire.HoldRequest_Action_name[int32(body.Hold.Action)]; !isKnown || body.Hold.LastGroup < request.Group {
			return fmt.Errorf("hold action %d on groups [%#x, %#x] is invalid", body.Hold.Action, request.Group, body.Hold.LastGroup)
		}
		if wire.IsCommonHoldID(body.Hold.HoldId) {
			return fmt.Errorf("hold ID %#x is reserved for a common hold", body.Hold.HoldId)
		}
	case *wire.RangeRequest_Prepare:
		return validatePrepare(request.Group, body.Prepare)
	case *wire.RangeRequest_Resolve:
		return validateID(body.Resolve.AttemptId)
	case *wire.RangeRequest_LogKey:
		return validateLogKeyRequest(request.Group, body.LogKey)
	case *wire.RangeRequest_Checksum:
		if body.Checksum.Timestamp <= 0 {
			return fmt.Errorf("checksum timestamp %d is not positive", body.Checksum.Timestamp)
		}
	}
	return nil
}

func validateID(id *wire.RequestID) error {
	if id.GetTimestamp() <= 0 {
		return fmt.Errorf("the request ID is absent, or its timestamp %d is not positive", id.GetTimestamp())
	}
	return nil
}

func validateTransaction(group uint64, transaction *wire.Transaction) error {
	if size := transaction.SizeVT(); size > wire.MaxTransactionSize {
		return fmt.Errorf("the transaction has %d bytes, and the limit is %d", size, wire.MaxTransactionSize)
	}
	if transaction.AnchorGroup != group {
		return fmt.Errorf("a transaction anchored at group %#x was sent to group %#x", transaction.AnchorGroup, group)
	}
	if count := len(transaction.Operations); count > wire.MaxOperationCount {
		return fmt.Errorf("the transaction has %d operations, and the limit is %d", count, wire.MaxOperationCount)
	}
	returnedCount := 0
	for index, operation := range transaction.Operations {
		if operation.ReturnsValue {
			returnedCount++
		}
		err := cmp.Or(mvcc.ValidateOperation(operation), validateDelegationChange(transaction, index))
		switch {
		case err != nil:
		case returnedCount > wire.MaxReturnedValueCount:
			err = fmt.Errorf("a transaction may return at most %d values", wire.MaxReturnedValueCount)
		case operation.GetPut().GetPayload() != nil && len(transaction.Operations) > 1:
			err = errors.New("a put with a payload must be the only operation")
		case operation.Group != group && transaction.Id == nil:
			err = errors.New("a transaction on several groups needs an ID")
		case operation.Group != group:
			err = validatePreparable(operation)
		}
		if err != nil {
			return fmt.Errorf("operation %d: %w", index, err)
		}
	}
	if transaction.MayShareCommand {
		return errors.Join(validateSharedAppend(transaction), validateID(transaction.Id))
	}
	if transaction.Id == nil {
		return nil
	}
	return validateID(transaction.Id)
}

// validateSharedAppend takes a transaction whose operations are valid.
func validateSharedAppend(transaction *wire.Transaction) error {
	operations := transaction.Operations
	returnIndex := slices.IndexFunc(operations, (*wire.Operation).GetReturnsValue)
	if returnIndex < 1 || slices.ContainsFunc(operations, func(operation *wire.Operation) bool { return operation.Group != transaction.AnchorGroup }) {
		return errors.New("a shared append must use one group, and return a value after its first operation")
	}
	first, length := operations[0], len(getAppendedData(transaction))
	if first.GetWriteExtent().GetMode() != wire.WriteExtent_APPEND || length == 0 || length > wire.MaxSharedAppendLength ||
		len(first.Conditions)+len(first.Guards) > 0 || first.MarkChange != wire.Operation_KEEP_MARK {
		return fmt.Errorf("a shared append must begin with an unconditional append of 1 to %d inline bytes", wire.MaxSharedAppendLength)
	}
	if len(operations) > wire.MaxSharedOperationCount || slices.ContainsFunc(operations[1:], mvcc.IsSpanMutation) {
		return fmt.Errorf("a shared append may have %d operations, of which only the first changes extents, and none clears marks", wire.MaxSharedOperationCount)
	}
	for _, operation := range operations[1 : returnIndex+1] {
		if !bytes.Equal(operation.Key, first.Key) || operation.Mutation != nil && operation.GetUpdate() == nil {
			return errors.New("a shared append may only test and update its header before it returns that header")
		}
	}
	return nil
}

func validatePreparable(operation *wire.Operation) error {
	if operation.GetDelegate() != nil || operation.GetCheckpoint() != nil {
		return errors.New("a grant or a checkpoint cannot be prepared")
	}
	if operation.ReturnsValue || operation.GetClearMarks() != nil || operation.GetPut().GetPayload() != nil {
		return errors.New("returns_value, clear_marks and payloads are limited to the anchor group")
	}
	return nil
}

func validatePrepare(group uint64, prepare *wire.PrepareRequest) error {
	if prepare.AnchorGroup == group {
		return fmt.Errorf("the anchor group %#x cannot be prepared", group)
	}
	for index, operation := range prepare.Operations {
		if operation.Group != group {
			return fmt.Errorf("operation %d is in group %#x, expected %#x", index, operation.Group, group)
		}
		if err := errors.Join(mvcc.ValidateOperation(operation), validatePreparable(operation)); err != nil {
			return fmt.Errorf("operation %d: %w", index, err)
		}
	}
	return errors.Join(validateID(prepare.AttemptId), validateID(prepare.RequestId))
}

// validateLeasedReads permits only results of a bounded size, because the response of a commit cannot wait for memory.
func validateLeasedReads(reads []*wire.Read) error {
	if len(reads) > wire.MaxLeasedReadCount {
		return fmt.Errorf("the transaction has %d leased reads, and the limit is %d", len(reads), wire.MaxLeasedReadCount)
	}
	for index, read := range reads {
		if scan := read.GetKeyHashScan(); read.Selection != nil && (scan == nil || scan.KeyLimit != 0) {
			return fmt.Errorf("leased read %d has a selection, expected none or a key hash scan with key_limit 0", index)
		}
	}
	return validateReads(&wire.ReadRequest{Reads: reads})
}

func validateReads(request *wire.ReadRequest) error {
	if request.Timestamp < 0 {
		return fmt.Errorf("read timestamp %d is negative", request.Timestamp)
	}
	if max(len(request.Reads), len(request.HeldDelegationIds)) > wire.MaxReadCount {
		return fmt.Errorf("the request has %d reads and %d held delegations, and the limit is %d", len(request.Reads), len(request.HeldDelegationIds), wire.MaxReadCount)
	}
	for index, read := range request.Reads {
		if request.IsNamedSnapshot && (request.Timestamp == 0 || wire.GetSpace(read.Group) != wire.SpaceMetadata) {
			return fmt.Errorf("read %d: group %#x at timestamp %d is in no named snapshot", index, read.Group, request.Timestamp)
		}
		if request.IsNamedSnapshot && (read.GetKeyHashScan() != nil || read.GetSubscribe() != nil) {
			return fmt.Errorf("read %d: a key hash scan or a subscription cannot use a named snapshot", index)
		}
		if offset := read.GetExtentScan().GetOffset(); offset < 0 {
			return fmt.Errorf("read %d: offset %d is negative", index, offset)
		}
		if key := read.GetSubscribe().GetRegistrationKey(); len(key) > maxLeasedKeyLength || len(key) > 0 && !bytes.HasPrefix(key, wire.SubscriberPrefix()) {
			return fmt.Errorf("read %d: registration_key must begin with %q and have at most %d bytes", index, wire.SubscriberPrefix(), maxLeasedKeyLength)
		}
		if extension := read.GetSubscribe().GetExtensionNanoseconds(); extension < 0 || extension > int64(wire.MaxLongSubscriptionExtension) {
			return fmt.Errorf("read %d: extension_nanoseconds is %d, expected 0 to %d", index, extension, wire.MaxLongSubscriptionExtension)
		}
		if read.GetKeyHashScan() != nil && len(read.Key) != wire.HashedPrefixLength {
			return fmt.Errorf("read %d: the prefix of a key hash scan has %d bytes, expected %d", index, len(read.Key), wire.HashedPrefixLength)
		}
	}
	return nil
}
