package recordlog

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/wal"
)

const (
	// The write-ahead log may exceed what the records need by half of the available space, within these numbers of segments.
	// A record is needed until its holder has written a chunk, so 100 holders already span more of it than Raft may keep.
	minExcessSegmentCount, maxExcessSegmentCount = 12, 384
	// One call moves at most the free bytes divided by moveDivisor, because only a later flush frees the old copies.
	moveDivisor = 4
)

// oldRecord is a record that has yet to move.
type oldRecord struct {
	log *localLog
	storedRecord
}

// MoveOldRecords copies the data of old records to the end of the write-ahead log, so that the segments of the
// dropped ones between them can be released. It returns the position of the oldest attachment in use.
//
// It leaves those from limit on, where the log is needed in any case. A record thus keeps the space that it had
// when it was acknowledged. In a row it would need three times that: in the log, in a table and in its parity.
func (s *Store) MoveOldRecords(ctx context.Context, limit wal.Position) (wal.Position, error) {
	db := s.config.Engine
	remainingBytes := (db.GetFreeBytes() - minExcessSegmentCount*db.GetSegmentBytes()) / moveDivisor
	for _, record := range s.listOldRecords(min(limit, s.computeRetentionStart())) {
		if remainingBytes <= 0 || ctx.Err() != nil {
			break
		}
		if err := s.moveRecord(record); err != nil {
			return 0, err
		}
		remainingBytes -= record.getChargedBytes()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	oldest := wal.Position(math.MaxUint64)
	for _, log := range s.logs {
		oldest = min(oldest, findOldestAttachment(log.records))
	}
	for _, position := range s.readPositions {
		oldest = min(oldest, position)
	}
	return oldest, nil
}

// computeRetentionStart allows an eighth for the framing of the records, so that moving all of them makes none old.
func (s *Store) computeRetentionStart() wal.Position {
	db := s.config.Engine
	excessCount := min(max(s.config.GetAvailableBytes()/2/db.GetSegmentBytes(), minExcessSegmentCount), maxExcessSegmentCount)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	segmentCount, endSegment := uint64(s.chargedBytes*9/8/db.GetSegmentBytes()+excessCount), db.GetLogEnd().GetSegmentNumber()
	return max(min(wal.GetSegmentStart(endSegment-min(endSegment, segmentCount)), db.GetRetentionStart()), db.GetDamageEnd())
}

// listOldRecords returns the attached records before retentionStart, in the order of the write-ahead log, of which only a prefix can be released.
func (s *Store) listOldRecords(retentionStart wal.Position) (records []oldRecord) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, log := range s.logs {
		for _, record := range log.records {
			if position := record.attachment.Position; position != 0 && position < retentionStart {
				records = append(records, oldRecord{log, record})
			}
		}
	}
	slices.SortFunc(records, func(a, b oldRecord) int { return cmp.Compare(a.attachment.Position, b.attachment.Position) })
	return records
}

// moveRecord can read a record that has been dropped, because only the caller of MoveOldRecords releases attachments.
func (s *Store) moveRecord(old oldRecord) error {
	data, err := s.config.Engine.ReadAttachment(old.attachment)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index, isFound := old.log.findRecord(old.header.Sequence); isFound {
		record := &old.log.records[index]
		s.commitRows(func(batch *engine.Batch) (err error) {
			record.attachment, err = s.config.Engine.Attach(data)
			return errors.Join(err, old.log.writeRecordRow(batch, *record, nil))
		})
	}
	return nil
}
