package recordlog

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/wal"
)

const (
	// maxNodeBytes is wire.MaxLogBytes for all logs of a node.
	maxNodeBytes = 2 << 30
	// maxRowDataBytes is far below engine.MinAttachmentBytes, because nothing paces these rows into the memtable.
	maxRowDataBytes = 128
)

// Append is a wire.LogAppend with the verified data of its records.
type Append struct {
	*wire.LogAppend
	data []byte
}

// VerifyAppends divides attachment among requested, and verifies every record. The result aliases attachment.
func VerifyAppends(requested []*wire.LogAppend, attachment []byte) ([]Append, error) {
	appends := make([]Append, len(requested))
	for appendIndex, request := range requested {
		if len(request.Headers) != len(request.DataLengths) || request.TruncatedSequence > math.MaxInt64 {
			return nil, fmt.Errorf("an append has %d headers, %d data lengths and truncated_sequence %d", len(request.Headers), len(request.DataLengths), request.TruncatedSequence)
		}
		appends[appendIndex] = Append{LogAppend: request, data: attachment}
		for index, header := range request.Headers {
			length := int(request.DataLengths[index])
			switch {
			case header.Sequence == 0 || header.Sequence > math.MaxInt64 || len(header.Data) > 0 || header.SizeVT() > wire.LogRecordOverheadBytes:
				return nil, fmt.Errorf("the header of record %d has %d bytes; it needs a sequence in [1, 2^63) and no data", header.Sequence, header.SizeVT())
			case length > min(len(attachment), wire.MaxLogRecordBytes):
				return nil, fmt.Errorf("record %d has %d bytes; %d remain in the attachment, and the limit is %d", header.Sequence, length, len(attachment), wire.MaxLogRecordBytes)
			case wire.ComputeChecksum(attachment[:length]) != header.Checksum:
				return nil, fmt.Errorf("the data of record %d differs from its checksum %#x", header.Sequence, header.Checksum)
			}
			attachment = attachment[length:]
		}
	}
	return appends, nil
}

// PendingAppends are appends whose records are in the engine's log, so that its next sync covers them.
type PendingAppends struct {
	store   *Store
	appends []Append
	replies []*wire.LogReply
	// syncWrites waits for at most logEnd.
	syncWrites func() error
	logEnd     wal.Position
}

// IsDurable reports that WaitForReplies would return without waiting for the disk.
func (p *PendingAppends) IsDurable() bool { return p.store.config.Engine.IsSyncedTo(p.logEnd) }

// WaitForReplies returns a reply for each append, once the records are durable. The reply for a log without a row is UNKNOWN.
func (p *PendingAppends) WaitForReplies() ([]*wire.LogReply, error) {
	if err := p.syncWrites(); err != nil {
		return nil, err
	}
	p.store.mutex.Lock()
	defer p.store.mutex.Unlock()
	for index, reply := range p.replies {
		log := p.store.logs[p.appends[index].Log.GetKey()]
		if log != nil && reply.Tail != nil && reply.Tail.Sequence >= log.acknowledgedTail.GetSequence() {
			log.acknowledgedTail = reply.Tail
		}
	}
	return p.replies, nil
}

// AppendRecords stores the records of appends, without waiting for their sync. A record above maxTimestamp is refused.
func (s *Store) AppendRecords(appends []Append, maxTimestamp int64) *PendingAppends {
	replies := s.writeAppends(appends, maxTimestamp, s.config.GetAvailableBytes() > 0)
	syncWrites := s.config.PrepareSync()
	return &PendingAppends{store: s, appends: appends, replies: replies, syncWrites: syncWrites, logEnd: s.config.Engine.GetLogEnd()}
}

func (s *Store) writeAppends(appends []Append, maxTimestamp int64, hasSpace bool) []*wire.LogReply {
	replies, now := make([]*wire.LogReply, len(appends)), time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.commitRows(func(batch *engine.Batch) (err error) {
		for index, request := range appends {
			switch log := s.logs[request.Log.GetKey()]; {
			case log == nil:
				replies[index] = &wire.LogReply{}
			case log.IsFenced:
				replies[index] = &wire.LogReply{Status: wire.LogReply_FENCED}
			case log.Integrity != wire.LogIntegrity_INTACT || !hasSpace:
				replies[index] = &wire.LogReply{Status: wire.LogReply_REFUSED}
			default:
				s.chargedBytes -= log.chargedBytes
				status, writeErr := s.writeRecords(batch, log, request, maxTimestamp)
				s.chargedBytes += log.chargedBytes
				replies[index], log.appendTime, err = &wire.LogReply{Status: status, Tail: log.getTail()}, now, errors.Join(err, writeErr)
			}
		}
		return err
	})
	return replies
}

// writeRecords accepts duplicates and gaps. It requires that s.chargedBytes omits log.
func (s *Store) writeRecords(batch *engine.Batch, log *localLog, request Append, maxTimestamp int64) (wire.LogReply_Status, error) {
	// Otherwise ReadTails could report a record of a later append, and then the tail of this one.
	if tail := log.getTail(); tail.Sequence == 0 {
		log.acknowledgedTail = tail
	}
	err := log.truncateRecords(batch, request.TruncatedSequence)
	for index := 0; index < len(request.Headers) && err == nil; index++ {
		record := storedRecord{header: request.Headers[index], dataLength: request.DataLengths[index]}
		data := request.data[:record.dataLength]
		request.data = request.data[len(data):]
		recordIndex, isStored := log.findRecord(record.header.Sequence)
		switch logBytes := log.chargedBytes + record.getChargedBytes(); {
		case isStored || record.header.Sequence <= log.Truncated.Sequence:
			continue
		case record.header.Timestamp > maxTimestamp:
			return wire.LogReply_FENCED, nil
		case logBytes > wire.MaxLogBytes || s.chargedBytes+logBytes > maxNodeBytes:
			return wire.LogReply_REFUSED, nil
		case len(data) > maxRowDataBytes:
			record.attachment, err = s.config.Engine.Attach(data)
		}
		log.insertRecord(recordIndex, record)
		log.recordTime = time.Now()
		s.recordCount++
		err = errors.Join(err, log.writeRecordRow(batch, record, data))
	}
	return wire.LogReply_OPEN, err
}
