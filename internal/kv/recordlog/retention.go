package recordlog

import (
	"context"
	"math"
	"slices"

	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/wal"
)

// retentionFactor extends the engine's retention while the disk has space. A record is needed until its
// holder has written a chunk, so 100 holders already need more of the write-ahead log than Raft may keep.
const retentionFactor = 8

// DetachOldRecords moves the data of old records from the write-ahead log
// into their rows, and returns the position of the oldest attachment in use.
func (s *Store) DetachOldRecords(ctx context.Context) (wal.Position, error) {
	db := s.config.Engine
	retentionStart := db.GetRetentionStart()
	if s.config.GetAvailableBytes() > 0 {
		endSegment := db.GetLogEnd().GetSegmentNumber()
		retentionStart = wal.GetSegmentStart(endSegment - min(endSegment, retentionFactor*(endSegment-retentionStart.GetSegmentNumber())))
	}
	for {
		read, oldest := s.findOldRecords(retentionStart)
		if read == nil {
			return oldest, nil
		}
		if err := s.detachRecords(ctx, read); err != nil {
			return 0, err
		}
	}
}

// findOldRecords returns the attached records of one log that precede retentionStart, or else the oldest attachment.
func (s *Store) findOldRecords(retentionStart wal.Position) (*recordRead, wal.Position) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	oldest := wal.Position(math.MaxUint64)
	for _, log := range s.logs {
		if oldest = min(oldest, findOldestAttachment(log.records)); oldest < retentionStart {
			return s.beginReadLocked(log, slices.DeleteFunc(slices.Clone(log.records), func(record storedRecord) bool {
				return record.attachment.Position == 0 || record.attachment.Position >= retentionStart
			})), 0
		}
	}
	for _, position := range s.readPositions {
		oldest = min(oldest, position)
	}
	return nil, oldest
}

func (s *Store) detachRecords(ctx context.Context, read *recordRead) error {
	defer s.endRead(read)
	for _, record := range read.records {
		data, err := s.readData(read, record)
		if err == nil {
			// The write-ahead log grows at the rate of the foreground, so this must keep up with it.
			err = s.config.Engine.Admit(ctx, engine.Foreground, len(data))
		}
		if err != nil {
			return err
		}
		s.storeInRow(read.log, record.header.Sequence, data)
	}
	return nil
}

func (s *Store) storeInRow(log *localLog, sequence uint64, data []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index, isFound := log.findRecord(sequence); isFound {
		log.records[index].attachment = engine.Attachment{}
		s.commitRows(func(batch *engine.Batch) error { return log.writeRecordRow(batch, log.records[index], data) })
	}
}
