package bench

import (
	"bytes"
	"encoding/binary"
	"fmt"
)

const recordSize = 200

// recordSet defines the records that workerCount workers append to one file.
type recordSet struct {
	content     keystream
	workerCount int
}

// fillRecord sets record to workerIndex, followed by bytes that are unique to the record.
func (s recordSet) fillRecord(record []byte, workerIndex, recordIndex int) {
	s.content.fill(record, int64(recordIndex*s.workerCount+workerIndex)*recordSize)
	binary.BigEndian.PutUint32(record, uint32(workerIndex))
}

// recordVerifier expects each record exactly once, in the order of its worker, and nothing else.
type recordVerifier struct {
	recordSet
	offset int64
	// nextIndexes holds the number of records seen of each worker.
	nextIndexes []int
}

func (s recordSet) newVerifier() *recordVerifier {
	return &recordVerifier{recordSet: s, nextIndexes: make([]int, s.workerCount)}
}

// verifyRecords checks the next bytes of the file. An append is atomic, so they are whole records.
func (v *recordVerifier) verifyRecords(data []byte) error {
	expected := make([]byte, recordSize)
	for ; len(data) > 0; data, v.offset = data[recordSize:], v.offset+recordSize {
		if len(data) < recordSize {
			return fmt.Errorf("%w: the record at offset %d has %d bytes, expected %d", errMismatch, v.offset, len(data), recordSize)
		}
		workerIndex := int(binary.BigEndian.Uint32(data))
		if workerIndex >= v.workerCount {
			return fmt.Errorf("%w: record of the unknown worker %d at offset %d", errMismatch, workerIndex, v.offset)
		}
		if v.fillRecord(expected, workerIndex, v.nextIndexes[workerIndex]); !bytes.Equal(data[:recordSize], expected) {
			return fmt.Errorf("%w: expected record %d of worker %d at offset %d", errMismatch, v.nextIndexes[workerIndex], workerIndex, v.offset)
		}
		v.nextIndexes[workerIndex]++
	}
	return nil
}

// verifyCounts compares the records seen with the acknowledged ones, at the end of the file.
func (v *recordVerifier) verifyCounts(acknowledgedCounts []int) error {
	for workerIndex, expectedCount := range acknowledgedCounts {
		if count := v.nextIndexes[workerIndex]; count != expectedCount {
			return fmt.Errorf("%w: %d records of worker %d, expected %d", errMismatch, count, workerIndex, expectedCount)
		}
	}
	return nil
}
