package payload

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// recordKind is the byte that follows storage.TablePayload in a key.
type recordKind byte

const (
	// kindLocation: payload ID -> wire.PayloadLocation.
	kindLocation recordKind = 'l'
	// kindHolder: payload ID, holder -> nothing.
	kindHolder recordKind = 'h'
	// kindCandidate: sequence number -> ID of a payload that may have no holder, and the group and generation of any ProvisionalHolder.
	kindCandidate recordKind = 'c'
	// kindExtent: segment ID, offset -> length of an allocated extent and, from disk format 3, the rest of an extentRecord.
	kindExtent recordKind = 'e'
	// kindSegment: segment ID -> counter of the bytes in its extent records.
	kindSegment recordKind = 's'
	// kindPending: value of the future candidate record -> wire.PayloadLocation to which the bytes are being written.
	kindPending recordKind = 'p'
	// kindMissing: holder, payload ID -> nothing. It exists at least while the payload is absent or corrupt.
	kindMissing recordKind = 'm'
	// kindRetained: group, generation, payload ID -> nothing. Its key is a holder of the payload.
	kindRetained recordKind = 'r'
)

const kindPrefixLength = 2

// encodeNumericKey returns a key, or a key prefix, of big-endian numbers.
func encodeNumericKey(kind recordKind, numbers ...uint64) []byte {
	key := append(make([]byte, 0, kindPrefixLength+8*len(numbers)), byte(engine.TablePayload), byte(kind))
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

// decodeLastNumber returns the last number of a key from encodeNumericKey.
func decodeLastNumber(key []byte) uint64 {
	return binary.BigEndian.Uint64(key[len(key)-8:])
}

func encodeLocationKey(id wire.PayloadID) []byte {
	return append(encodeNumericKey(kindLocation), id[:]...)
}

func encodeHolderKey(id wire.PayloadID, holder []byte) []byte {
	return bytes.Join([][]byte{encodeNumericKey(kindHolder), id[:], holder}, nil)
}

// scanRecords calls visit for the records within bounds until it returns false.
func scanRecords(reader engine.Reader, bounds engine.Span, visit func(key, value []byte) bool) error {
	iterator, err := reader.NewIterator(bounds)
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		if !visit(iterator.Key(), iterator.Value()) {
			break
		}
	}
	return iterator.Close()
}

// scanHolders calls visit for the holders of id until it returns false.
func scanHolders(reader engine.Reader, id wire.PayloadID, visit func(holder []byte) bool) error {
	prefix := encodeHolderKey(id, nil)
	return scanRecords(reader, engine.GetPrefixSpan(prefix), func(key, _ []byte) bool { return visit(key[len(prefix):]) })
}

func hasHolder(reader engine.Reader, id wire.PayloadID) (isHeld bool, err error) {
	err = scanHolders(reader, id, func([]byte) bool {
		isHeld = true
		return false
	})
	return isHeld, err
}

func decodeLocation(value []byte, location *wire.PayloadLocation) error {
	if err := location.UnmarshalVT(value); err != nil {
		return err
	}
	return location.Reference.Validate()
}

// checkRecordLength returns an error unless the value of the record at key has expectedLength bytes.
func checkRecordLength(key, value []byte, expectedLength int) error {
	if len(value) != expectedLength {
		return fmt.Errorf("payload record %x has %d bytes, expected %d", key, len(value), expectedLength)
	}
	return nil
}

// readLocation returns nil if the payload is absent.
func readLocation(reader engine.Reader, id wire.PayloadID) (*wire.PayloadLocation, error) {
	value, closer, err := reader.Get(encodeLocationKey(id))
	if errors.Is(err, engine.ErrNotFound) {
		return nil, nil
	}
	location := new(wire.PayloadLocation)
	if err == nil {
		err = errors.Join(decodeLocation(value, location), closer.Close())
	}
	if err != nil {
		return nil, fmt.Errorf("read location of payload %x: %w", id, err)
	}
	return location, nil
}

// putLocation writes the location, extent and segment records of a payload.
func (s *Store) putLocation(batch *engine.Batch, location *wire.PayloadLocation) error {
	value, err := location.MarshalVT()
	if err != nil {
		return err
	}
	id, length := location.Reference.GetID(), getExtent(location).length
	extentValue := binary.BigEndian.AppendUint32(make([]byte, 0, extentRecordLength), uint32(length))
	extentValue = append(binary.BigEndian.AppendUint64(extentValue, uint64(s.engine.GetLogEnd())), id[:]...)
	return errors.Join(
		batch.Set(encodeLocationKey(id), value),
		batch.Set(encodeNumericKey(kindExtent, location.SegmentId, uint64(location.Offset)), extentValue),
		engine.AddToCounter(batch, encodeNumericKey(kindSegment, location.SegmentId), length))
}

// deleteLocation is the inverse of putLocation.
func deleteLocation(batch *engine.Batch, location *wire.PayloadLocation) error {
	return errors.Join(
		batch.Delete(encodeLocationKey(location.Reference.GetID())),
		batch.Delete(encodeNumericKey(kindExtent, location.SegmentId, uint64(location.Offset))),
		engine.AddToCounter(batch, encodeNumericKey(kindSegment, location.SegmentId), -getExtent(location).length))
}

const (
	format2ExtentRecordLength = 4
	extentRecordLength        = format2ExtentRecordLength + 8 + idLength
)

// extentRecord is a record of kindExtent. One of disk format 2 has only the extent.
type extentRecord struct {
	extent
	// logEnd is the end of the engine's log after the payload was written. It orders the writes, also across restarts.
	logEnd uint64
	id     wire.PayloadID
}

// scanExtents calls visit for the extent records of a segment.
func scanExtents(reader engine.Reader, segmentID uint64, visit func(extentRecord)) error {
	var decodeErr error
	err := scanRecords(reader, engine.GetPrefixSpan(encodeNumericKey(kindExtent, segmentID)), func(key, value []byte) bool {
		var record extentRecord
		if len(value) == extentRecordLength {
			record.logEnd, record.id = binary.BigEndian.Uint64(value[format2ExtentRecordLength:]), wire.PayloadID(value[extentRecordLength-idLength:])
		} else if decodeErr = checkRecordLength(key, value, format2ExtentRecordLength); decodeErr != nil {
			return false
		}
		record.extent = extent{offset: int64(decodeLastNumber(key)), length: int64(binary.BigEndian.Uint32(value))}
		visit(record)
		return true
	})
	return errors.Join(err, decodeErr)
}

// readExtents returns the recorded extents of a segment.
func readExtents(reader engine.Reader, segmentID uint64) (extents []extent, err error) {
	err = scanExtents(reader, segmentID, func(record extentRecord) { extents = append(extents, record.extent) })
	return extents, err
}

// readSegmentCounters returns the recorded bytes of each segment.
func readSegmentCounters(reader engine.Reader) (map[uint64]int64, error) {
	counters := make(map[uint64]int64)
	var decodeErr error
	err := scanRecords(reader, engine.GetPrefixSpan(encodeNumericKey(kindSegment)), func(key, value []byte) bool {
		counters[decodeLastNumber(key)], decodeErr = engine.DecodeCounter(value)
		return decodeErr == nil
	})
	return counters, errors.Join(err, decodeErr)
}

// readLastSequenceNumber returns the sequence number of the newest candidate, or zero.
func readLastSequenceNumber(reader engine.Reader) (sequenceNumber uint64, err error) {
	iterator, err := reader.NewIterator(engine.GetPrefixSpan(encodeNumericKey(kindCandidate)))
	if err != nil {
		return 0, err
	}
	if iterator.Last() {
		sequenceNumber = decodeLastNumber(iterator.Key())
	}
	return sequenceNumber, iterator.Close()
}

// readLocations returns up to limit location records within bounds.
func readLocations(reader engine.Reader, bounds engine.Span, limit int) (locations []*wire.PayloadLocation, err error) {
	var decodeErr error
	err = scanRecords(reader, bounds, func(_, value []byte) bool {
		location := &wire.PayloadLocation{}
		decodeErr = decodeLocation(value, location)
		locations = append(locations, location)
		return decodeErr == nil && len(locations) < limit
	})
	return locations, errors.Join(err, decodeErr)
}
