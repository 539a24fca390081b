package engine

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2/batchrepr"

	"github.com/nereidfs/nereid/internal/storage/wal"
)

// A logged batch is a sequence of literals, each preceded by its length, with one
// encoded Attachment between each two. The batch is the concatenation of them all.
const (
	// minCopyBytes is the size of the smallest value that is looked up in a source.
	minCopyBytes = 1 << 10
	// The lookup searches for probeBytes of the value that lie beyond its encoded fields.
	probeOffset = 256
	probeBytes  = 32
	// maxMissCount bounds the failed searches in one source.
	maxMissCount = 4
)

// Source is an attachment that the values of a part of a batch may repeat.
type Source struct {
	Attachment Attachment
	Data       []byte
	// BatchStart and BatchEnd are the results of Batch.Len before and after that part.
	BatchStart, BatchEnd int
}

// encodeDelta appends the parts of the logged form of representation. They alias it.
func encodeDelta(parts [][]byte, representation []byte, sources []Source) [][]byte {
	literalStart := 0
	addLiteral := func(end int) {
		parts = append(parts, binary.AppendUvarint(nil, uint64(end-literalStart)), representation[literalStart:end])
	}
	for _, source := range sources {
		operations := batchrepr.Reader(representation[source.BatchStart:source.BatchEnd])
		for searchStart, missCount := 0, 0; missCount < maxMissCount; {
			_, _, value, hasNext, _ := operations.Next()
			if !hasNext {
				break
			}
			if len(value) < minCopyBytes {
				continue
			}
			valueOffset, dataOffset, length := findCommonBytes(value, source.Data[searchStart:])
			if length == 0 {
				missCount++
				continue
			}
			// A value is the end of its operation.
			copyStart, dataStart := source.BatchEnd-len(operations)-len(value)+valueOffset, searchStart+dataOffset
			addLiteral(copyStart)
			literalStart, searchStart = copyStart+length, dataStart+length
			parts = append(parts, newAttachment(source.Attachment.Position+wal.Position(dataStart), source.Data[dataStart:searchStart]).Encode())
		}
	}
	addLiteral(len(representation))
	return parts
}

// findCommonBytes returns the longest match around the first occurrence in data of the probe of value.
func findCommonBytes(value, data []byte) (valueOffset, dataOffset, length int) {
	valueOffset, dataOffset = probeOffset, bytes.Index(data, value[probeOffset:][:probeBytes])
	if dataOffset < 0 {
		return 0, 0, 0
	}
	for valueOffset > 0 && dataOffset > 0 && value[valueOffset-1] == data[dataOffset-1] {
		valueOffset, dataOffset = valueOffset-1, dataOffset-1
	}
	value, data = value[valueOffset:], data[dataOffset:]
	for step := 4096; step > 0; step /= 16 {
		for end := length + step; end <= min(len(value), len(data)) && bytes.Equal(value[length:end], data[length:end]); end += step {
			length = end
		}
	}
	return valueOffset, dataOffset, length
}

// decodeDelta is the inverse of encodeDelta. The result does not alias encoded.
func decodeDelta(encoded []byte, read func(Attachment) ([]byte, error)) (representation []byte, err error) {
	for {
		length, prefixLength := binary.Uvarint(encoded)
		if prefixLength <= 0 || length > uint64(len(encoded)-prefixLength) {
			return nil, fmt.Errorf("%w: a literal of %d bytes exceeds the remaining %d of its batch", wal.ErrCorrupt, length, len(encoded))
		}
		representation, encoded = append(representation, encoded[prefixLength:][:length]...), encoded[prefixLength:][length:]
		if len(encoded) == 0 {
			return representation, nil
		}
		attachment, err := DecodeAttachment(encoded[:min(len(encoded), encodedAttachmentBytes)])
		if err != nil {
			return nil, err
		}
		data, err := read(attachment)
		if err != nil {
			return nil, err
		}
		representation, encoded = append(representation, data...), encoded[encodedAttachmentBytes:]
	}
}
