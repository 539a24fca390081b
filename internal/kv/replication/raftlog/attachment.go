package raftlog

import (
	"errors"
	"math"

	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/wal"
)

// maxDetachBytes ends the batch of one call of DetachEntries.
const maxDetachBytes = 1 << 20

// GetAttachment returns the attachment of the retained entry at index, or the zero value.
func (l *Log) GetAttachment(index uint64) engine.Attachment {
	return l.getSummary(index).attachment
}

// DetachEntries moves the data of the oldest entries that are attached before
// position into their rows. It returns the position of the oldest remaining
// attachment, which is the highest possible one if there is none.
// It truncates the log through a damaged entry whose index is at most maxTruncatedIndex.
func (l *Log) DetachEntries(batch *engine.Batch, position wal.Position, maxTruncatedIndex uint64) (wal.Position, error) {
	for index := l.truncatedIndex + 1; index <= l.GetLastIndex(); index++ {
		summary := l.getSummary(index)
		if summary.attachment.Position == 0 {
			continue
		}
		if summary.attachment.Position >= position || batch.Len() >= maxDetachBytes {
			return summary.attachment.Position, nil
		}
		readAttachment := l.store.engine.ReadAttachment
		if index <= maxTruncatedIndex {
			readAttachment = l.store.engine.ReadOptionalAttachment
		}
		entry, err := l.getEntry(index, readAttachment)
		if errors.Is(err, engine.ErrAttachmentDamaged) {
			err = l.Truncate(batch, index)
		} else if err == nil {
			err = WriteMessage(batch, encodeKey(l.rangeID, index), ConvertToWire(entry))
		}
		if err != nil {
			return 0, err
		}
		summary.attachment = engine.Attachment{}
	}
	return math.MaxUint64, nil
}
