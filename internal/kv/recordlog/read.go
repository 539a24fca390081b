package recordlog

import (
	"errors"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/wal"
)

// maxParallelReads suits a fence, for which a reader waits: it reads up to thousands of scattered records that no cache holds.
const maxParallelReads = 16

// ReadTails returns the durable state of each log. That of a log without a row is UNKNOWN.
func (s *Store) ReadTails(descriptors []*wire.LogDescriptor) ([]*wire.LogReply, error) {
	replies := make([]*wire.LogReply, len(descriptors))
	needsSync := false
	s.mutex.Lock()
	for index, descriptor := range descriptors {
		replies[index] = &wire.LogReply{}
		if log := s.logs[descriptor.GetKey()]; log != nil {
			// A later record is in no quorum yet, so a stat need not wait for the disk.
			if replies[index] = log.buildReply(); log.acknowledgedTail != nil {
				replies[index].Tail = log.acknowledgedTail
			} else {
				needsSync = true
			}
		}
	}
	s.mutex.Unlock()
	if !needsSync {
		return replies, nil
	}
	return replies, s.config.Engine.SyncTo(s.config.Engine.GetLogEnd())
}

// FenceLog durably refuses further records of a log, and returns those above afterSequence up to the first gap.
func (s *Store) FenceLog(key wire.LogKey, afterSequence uint64) (*wire.LogReply, error) {
	reply, read := s.writeFence(key, afterSequence)
	if read == nil {
		return reply, nil
	}
	defer s.endRead(read)
	syncWrites := s.config.PrepareSync()
	if err := syncWrites(); err != nil {
		return nil, err
	}
	var readers errgroup.Group
	readers.SetLimit(maxParallelReads)
	for _, stored := range read.records {
		record := stored.header.CloneVT()
		reply.Records = append(reply.Records, record)
		readers.Go(func() (err error) {
			record.Data, err = s.readData(read, stored)
			return err
		})
	}
	return reply, readers.Wait()
}

func (s *Store) writeFence(key wire.LogKey, afterSequence uint64) (*wire.LogReply, *recordRead) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	log := s.logs[key]
	if log == nil {
		return &wire.LogReply{}, nil
	}
	if !log.IsFenced {
		log.IsFenced = true
		s.fenceCount++
		s.commitRows(log.writeLogRow)
	}
	firstIndex, _ := log.findRecord(afterSequence + 1)
	return log.buildReply(), s.beginReadLocked(log, slices.Clone(log.records[min(firstIndex, log.contiguousCount):log.contiguousCount]))
}

// recordRead keeps the data of records readable without Store.mutex, whatever happens to their log.
type recordRead struct {
	log      *localLog
	records  []storedRecord
	snapshot *engine.Snapshot
}

func findOldestAttachment(records []storedRecord) wal.Position {
	oldest := wal.Position(math.MaxUint64)
	for _, record := range records {
		if record.attachment.Position != 0 {
			oldest = min(oldest, record.attachment.Position)
		}
	}
	return oldest
}

func (s *Store) beginReadLocked(log *localLog, records []storedRecord) *recordRead {
	s.readPositions = append(s.readPositions, findOldestAttachment(records))
	return &recordRead{log: log, records: records, snapshot: s.config.Engine.NewSnapshot()}
}

func (s *Store) endRead(read *recordRead) {
	_ = read.snapshot.Close() // It only unlinks the snapshot.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.Index(s.readPositions, findOldestAttachment(read.records))
	s.readPositions = slices.Delete(s.readPositions, index, index+1)
}

func (s *Store) readData(read *recordRead, record storedRecord) ([]byte, error) {
	if record.attachment.Position != 0 {
		return s.config.Engine.ReadAttachment(record.attachment)
	}
	encoded, closer, err := read.snapshot.Get(read.log.encodeRowKey(record.header.Sequence))
	if err != nil {
		return nil, err
	}
	row := &wire.StoredLogRecord{}
	err = errors.Join(row.UnmarshalVT(encoded), closer.Close())
	return row.Data, err
}
