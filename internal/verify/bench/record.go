package bench

import (
	"fmt"
	"math"

	"github.com/nereidfs/nereid/internal/verify/workload"
)

const recordSize = 200

// recordSet defines the records that workerCount workers append to one file.
type recordSet struct {
	content     workload.Keystream
	workerCount int
}

// fillRecord encodes both indexes in the write ID.
func (s recordSet) fillRecord(record []byte, workerIndex, recordIndex int) error {
	writeID := 1 + recordIndex*s.workerCount + workerIndex
	if writeID > math.MaxUint32 {
		return fmt.Errorf("each of %d workers can append at most %d records: use a shorter duration", s.workerCount, recordIndex)
	}
	s.content.FillRecord(record, uint32(writeID))
	return nil
}

// recordVerifier expects each record exactly once, in the order of its worker, and nothing else.
type recordVerifier struct {
	recordSet
	tail workload.LogTail
	// nextIndexes holds the number of records seen of each worker.
	nextIndexes []int
}

func (s recordSet) newVerifier() *recordVerifier {
	return &recordVerifier{recordSet: s, tail: workload.LogTail{Content: s.content}, nextIndexes: make([]int, s.workerCount)}
}

// verifyRecords checks the next bytes of the file. An append is atomic, so they are whole records.
func (v *recordVerifier) verifyRecords(data []byte) error {
	offset := v.tail.Offset
	writeIDs, err := v.tail.DecodeRecords(data, true)
	if err != nil {
		return err
	}
	if len(writeIDs)*recordSize != len(data) {
		return fmt.Errorf("%w: the %d bytes at offset %d have %d records, expected one in each %d bytes", errMismatch, len(data), offset, len(writeIDs), recordSize)
	}
	for index, writeID := range writeIDs {
		workerIndex, recordIndex := int(writeID-1)%v.workerCount, int(writeID-1)/v.workerCount
		if recordIndex != v.nextIndexes[workerIndex] {
			return fmt.Errorf("%w: expected record %d of worker %d at offset %d", errMismatch, v.nextIndexes[workerIndex], workerIndex, offset+int64(index)*recordSize)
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
