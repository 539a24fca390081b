package recordlog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// storedRecord mirrors the row of a record, without its data.
type storedRecord struct {
	header     *wire.LogRecord
	dataLength uint32
	// attachment is the zero value if the data is in the row.
	attachment engine.Attachment
}

func (r storedRecord) getChargedBytes() int64 {
	return int64(r.dataLength) + wire.LogRecordOverheadBytes
}

// localLog mirrors the rows of one log.
type localLog struct {
	*wire.StoredLog
	// records are in order and above Truncated. The first contiguousCount of them follow it without a gap.
	records         []storedRecord
	contiguousCount int
	chargedBytes    int64
	// appendTime is that of the last append, or when the node learned of the log or started.
	appendTime time.Time
	// recordTime is that of the last new record since the start, or zero.
	recordTime time.Time
	// acknowledgedTail is the newest tail that an append has reported, which is synced. It is nil until the first since the start.
	acknowledgedTail *wire.LogRecord
}

// encodeRowKey returns the key of a record's row, or with sequence 0, of the log's own.
func (l *localLog) encodeRowKey(sequence uint64) []byte {
	id := l.Log.DelegationId.GetKey()
	key := append(make([]byte, 0, len(id)+8), id[:]...)
	return engine.EncodeKey(engine.TableDelegationLog, l.Log.Group, binary.BigEndian.AppendUint64(key, sequence))
}

func (l *localLog) getTail() *wire.LogRecord {
	if l.contiguousCount == 0 {
		return l.Truncated
	}
	return l.records[l.contiguousCount-1].header
}

func (l *localLog) buildReply() *wire.LogReply {
	reply := &wire.LogReply{Status: wire.LogReply_OPEN, Tail: l.getTail(), Integrity: l.Integrity, TruncatedSequence: l.Truncated.Sequence}
	if l.IsFenced {
		reply.Status = wire.LogReply_FENCED
	}
	return reply
}

// findRecord returns the index that the record with sequence has or would have.
func (l *localLog) findRecord(sequence uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(l.records, sequence, func(record storedRecord, sequence uint64) int {
		return cmp.Compare(record.header.Sequence, sequence)
	})
}

func (l *localLog) insertRecord(index int, record storedRecord) {
	l.records = slices.Insert(l.records, index, record)
	l.chargedBytes += record.getChargedBytes()
	l.advanceTail()
}

func (l *localLog) advanceTail() {
	for l.contiguousCount < len(l.records) && l.records[l.contiguousCount].header.Sequence == l.getTail().Sequence+1 {
		l.contiguousCount++
	}
}

func (l *localLog) writeLogRow(batch *engine.Batch) error {
	return batch.SetEncoded(l.encodeRowKey(0), l.SizeVT(), l.MarshalToSizedBufferVT)
}

// writeRecordRow stores data unless record has an attachment.
func (l *localLog) writeRecordRow(batch *engine.Batch, record storedRecord, data []byte) error {
	row := &wire.StoredLogRecord{Header: record.header, DataLength: record.dataLength, Data: data}
	if record.attachment.Position != 0 {
		row.Attachment, row.Data = record.attachment.Encode(), nil
	}
	return batch.SetEncoded(l.encodeRowKey(record.header.Sequence), row.SizeVT(), row.MarshalToSizedBufferVT)
}

// deleteRecords deletes the first recordCount records.
func (l *localLog) deleteRecords(batch *engine.Batch, recordCount int) (err error) {
	for _, record := range l.records[:recordCount] {
		l.chargedBytes -= record.getChargedBytes()
		err = errors.Join(err, batch.Delete(l.encodeRowKey(record.header.Sequence)))
	}
	l.records, l.contiguousCount = slices.Delete(l.records, 0, recordCount), max(l.contiguousCount-recordCount, 0)
	return err
}

// truncateRecords drops the records up to sequence, and skips those of them that the node lacks.
func (l *localLog) truncateRecords(batch *engine.Batch, sequence uint64) error {
	if sequence <= l.Truncated.Sequence {
		return nil
	}
	recordCount, isFound := l.findRecord(sequence)
	if l.Truncated = (&wire.LogRecord{Sequence: sequence}); isFound {
		l.Truncated = l.records[recordCount].header
		recordCount++
	}
	err := l.deleteRecords(batch, recordCount)
	l.advanceTail()
	return errors.Join(err, l.writeLogRow(batch))
}

func (l *localLog) loadRecordRow(encoded []byte) error {
	row := &wire.StoredLogRecord{}
	err := row.UnmarshalVT(encoded)
	record := storedRecord{header: row.Header, dataLength: row.DataLength}
	if err == nil && len(row.Attachment) > 0 {
		record.attachment, err = engine.DecodeAttachment(row.Attachment)
	}
	if err == nil {
		l.insertRecord(len(l.records), record)
	}
	return err
}
