package recordlog

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/metrics"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/wal"
)

// stateKey holds the wire.LogStoreState, and precedes the rows of the logs.
var stateKey = []byte{byte(engine.TableDelegationLog)}

// Config holds the dependencies of a Store.
type Config struct {
	Engine *engine.Engine
	// IsCopy reports that the node has started on a copy of its disk.
	IsCopy bool
	// IsFirstStart reports that no earlier process has had the node ID, so no log predates the start.
	IsFirstStart bool
	// PrepareSync advances the node's write counter. syncWrites makes the counter and the engine's earlier writes durable.
	PrepareSync func() (syncWrites func() error)
	// GetAvailableBytes returns the free space of the disk, without its reserve.
	GetAvailableBytes func() int64
}

// Store holds the logs of one node. It is safe for concurrent use.
type Store struct {
	config Config

	// mutex guards the remaining fields and every localLog. It is held until their rows are committed.
	mutex sync.Mutex
	state *wire.LogStoreState
	// isCaughtUp is true once a log without a row is known to be newer than the start.
	isCaughtUp   bool
	logs         map[wire.LogKey]*localLog
	chargedBytes int64
	// readPositions holds the oldest attachment of each read in progress.
	readPositions           []wal.Position
	recordCount, fenceCount uint64
}

// Open loads the logs in config.Engine.
func Open(config Config) (*Store, error) {
	s := &Store{config: config, state: &wire.LogStoreState{}, isCaughtUp: config.IsFirstStart, logs: map[wire.LogKey]*localLog{}}
	if err := s.loadRows(); err != nil {
		return nil, fmt.Errorf("load the logs of delegations: %w", err)
	}
	for _, log := range s.logs {
		s.chargedBytes += log.chargedBytes
		log.Integrity = max(log.Integrity, wire.LogIntegrity_RESTARTED)
	}
	if !config.IsCopy {
		return s, nil
	}
	s.commitRows(func(batch *engine.Batch) (err error) {
		for _, log := range s.logs {
			log.Integrity = wire.LogIntegrity_COPIED
			err = errors.Join(err, log.writeLogRow(batch))
		}
		s.state.IsCopy = true
		return errors.Join(err, s.writeState(batch))
	})
	return s, config.Engine.Sync()
}

func (s *Store) loadRows() error {
	iterator, err := s.config.Engine.NewIterator(engine.Span{Start: stateKey, End: []byte{stateKey[0] + 1}})
	if err != nil {
		return err
	}
	var log *localLog
	for isValid := iterator.First(); isValid && err == nil; isValid = iterator.Next() {
		switch key := iterator.Key(); {
		case bytes.Equal(key, stateKey):
			err = s.state.UnmarshalVT(iterator.Value())
		case bytes.HasSuffix(key, make([]byte, 8)):
			log = &localLog{StoredLog: &wire.StoredLog{Truncated: &wire.LogRecord{}}, appendTime: time.Now()}
			err = log.UnmarshalVT(iterator.Value())
			s.logs[log.Log.GetKey()] = log
		case log == nil:
			err = fmt.Errorf("record row %x has no log", key)
		default:
			err = log.loadRecordRow(iterator.Value())
		}
	}
	return errors.Join(err, iterator.Close())
}

// commitRows stops the node if the batch fails, because write has already changed the mirror in memory.
func (s *Store) commitRows(write func(*engine.Batch) error) {
	if err := s.config.Engine.WriteBatch(engine.NoSync, write); err != nil {
		s.config.Engine.Fail(fmt.Errorf("write the log of a delegation: %w", err))
	}
}

func (s *Store) writeState(batch *engine.Batch) error {
	return batch.SetEncoded(stateKey, s.state.SizeVT(), s.state.MarshalToSizedBufferVT)
}

// IsCopy reports whether EndCatchUp must wait until every log that is older than the start has been admitted.
func (s *Store) IsCopy() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state.IsCopy
}

// EndCatchUp declares that the node has acknowledged nothing of the logs that are admitted from now on.
func (s *Store) EndCatchUp() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isCaughtUp = true; s.state.IsCopy {
		s.state.IsCopy = false
		s.commitRows(s.writeState)
	}
}

// AdmitLog creates the row of a log unless it exists. The caller holds the read lock of a replica that has its key.
func (s *Store) AdmitLog(descriptor *wire.LogDescriptor) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.logs[descriptor.GetKey()] != nil {
		return
	}
	log := &localLog{StoredLog: &wire.StoredLog{Log: descriptor, Truncated: &wire.LogRecord{}}, appendTime: time.Now()}
	if s.state.IsCopy {
		log.Integrity = wire.LogIntegrity_COPIED
	} else if !s.isCaughtUp || descriptor.DelegationId.Timestamp <= s.state.FloorTimestamp {
		log.Integrity = wire.LogIntegrity_RESTARTED
	}
	s.logs[descriptor.GetKey()] = log
	s.commitRows(log.writeLogRow)
}

// DropLog deletes the rows of a log whose closing is committed. Unless a local replica has
// applied the closing (isAppliedLocally), an older snapshot may still bring the key back.
func (s *Store) DropLog(key wire.LogKey, isAppliedLocally bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	log := s.logs[key]
	if log == nil {
		return
	}
	delete(s.logs, key)
	s.chargedBytes -= log.chargedBytes
	s.commitRows(func(batch *engine.Batch) (err error) {
		if !isAppliedLocally {
			s.state.FloorTimestamp = max(s.state.FloorTimestamp, log.Log.DelegationId.Timestamp)
			err = s.writeState(batch)
		}
		return errors.Join(err, log.deleteRecords(batch, len(log.records)), batch.Delete(log.encodeRowKey(0)))
	})
}

// ListLogs returns the logs that have a row.
func (s *Store) ListLogs() (descriptors []*wire.LogDescriptor) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, log := range s.logs {
		descriptors = append(descriptors, log.Log)
	}
	return descriptors
}

// CountLogs returns the number of logs that have a row.
func (s *Store) CountLogs() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.logs)
}

// GetIdleDuration returns the time since the last append to a log, or 0 if it has no row.
func (s *Store) GetIdleDuration(key wire.LogKey) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if log := s.logs[key]; log != nil {
		return time.Since(log.appendTime)
	}
	return 0
}

// GetRecordTime returns when a log last got a new record, or zero. A keepalive is no record.
func (s *Store) GetRecordTime(key wire.LogKey) time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if log := s.logs[key]; log != nil {
		return log.recordTime
	}
	return time.Time{}
}

// WriteMetrics writes the metrics of the logs.
func (s *Store) WriteMetrics(w metrics.Writer) {
	s.mutex.Lock()
	logCount, chargedBytes, recordCount, fenceCount := len(s.logs), s.chargedBytes, s.recordCount, s.fenceCount
	s.mutex.Unlock()
	w.WriteGauge("delegation_logs", "Logs of delegations on the node.", float64(logCount))
	w.WriteGauge("delegation_log_bytes", "Bytes of the records that the node holds until a checkpoint covers them.", float64(chargedBytes))
	w.WriteCounter("delegation_log_records_total", "Records of delegated writes that the node has stored.", float64(recordCount))
	w.WriteCounter("delegation_log_fences_total", "Logs that the node has fenced for a revocation.", float64(fenceCount))
}
