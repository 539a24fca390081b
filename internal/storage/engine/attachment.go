package engine

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/wal"
)

const (
	// MinAttachmentBytes is the size below which a value is cheaper in a row.
	MinAttachmentBytes = 2 << 10

	encodedAttachmentBytes = 8 + 4 + 4
)

// ErrAttachmentDamaged is the error of ReadOptionalAttachment for bytes that cannot be read intact.
var ErrAttachmentDamaged = errors.New("attachment is damaged")

// Attachment names bytes that are only in the write-ahead log. It suits a value
// that is deleted within seconds, which then costs no memtable space and no flush.
type Attachment struct {
	// Position is 0 only in the zero value.
	Position wal.Position
	length   uint32
	checksum uint32
}

func newAttachment(position wal.Position, data []byte) Attachment {
	return Attachment{Position: position, length: uint32(len(data)), checksum: wire.ComputeChecksum(data)}
}

// Encode returns the form of the attachment that a row stores.
func (a Attachment) Encode() []byte {
	encoded := binary.LittleEndian.AppendUint64(make([]byte, 0, encodedAttachmentBytes), uint64(a.Position))
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(encoded, a.length), a.checksum)
}

// DecodeAttachment is the inverse of Attachment.Encode.
func DecodeAttachment(encoded []byte) (Attachment, error) {
	if len(encoded) != encodedAttachmentBytes || binary.LittleEndian.Uint32(encoded[8:]) > wal.MaxRecordBytes {
		return Attachment{}, fmt.Errorf("%w: %x is not an attachment", wal.ErrCorrupt, encoded)
	}
	return Attachment{
		Position: wal.Position(binary.LittleEndian.Uint64(encoded)),
		length:   binary.LittleEndian.Uint32(encoded[8:]),
		checksum: binary.LittleEndian.Uint32(encoded[12:]),
	}, nil
}

// Attach writes data to the log, where it is durable no later than any batch that
// is committed afterwards. It stays readable until ReleaseAttachments passes it.
func (e *Engine) Attach(data []byte) (Attachment, error) {
	if e.firstAttachment.Load() == noAttachment {
		e.firstAttachment.CompareAndSwap(noAttachment, uint64(e.GetLogEnd()))
	}
	position, err := e.appendRecord([]byte{attachmentTag}, data)
	return newAttachment(position+1, data), err
}

// ReadAttachment returns the verified bytes of attachment. It reports damage to Config.OnCorruption.
func (e *Engine) ReadAttachment(attachment Attachment) ([]byte, error) {
	data, err := e.readAttachment(attachment)
	if isCorruption(err) {
		e.reportCorruption(e.config.Directory, err)
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return data, err
}

// ReadOptionalAttachment is ReadAttachment for bytes that the caller can drop. It reports damage only as ErrAttachmentDamaged.
func (e *Engine) ReadOptionalAttachment(attachment Attachment) ([]byte, error) {
	data, err := e.readAttachment(attachment)
	if isCorruption(err) {
		e.config.Logger.Warn("the log is damaged: dropping an entry that the node does not need", "directory", e.config.Directory, "error", err)
		return nil, fmt.Errorf("%w: %w", ErrAttachmentDamaged, err)
	}
	return data, err
}

func (e *Engine) readAttachment(attachment Attachment) ([]byte, error) {
	data := make([]byte, attachment.length)
	if err := e.log.ReadAt(data, attachment.Position); err != nil {
		return nil, err
	}
	if newAttachment(attachment.Position, data) != attachment {
		return nil, fmt.Errorf("%w: the %d bytes at position %#x differ from their checksum", wal.ErrCorrupt, len(data), attachment.Position)
	}
	return data, nil
}

// GetRetentionStart returns the position before which the owner of the
// attachments should replace them by rows, so that the log stays bounded.
func (e *Engine) GetRetentionStart() wal.Position {
	return max(wal.GetSegmentStart(max(e.GetLogEnd().GetSegmentNumber(), retainedSegmentCount)-retainedSegmentCount), e.GetDamageEnd())
}

// GetSegmentBytes returns the usual size of a segment of the log.
func (e *Engine) GetSegmentBytes() int64 {
	return int64(e.options.MemTableSize/segmentsPerMemTable) &^ (buffer.Alignment - 1)
}

// ReleaseAttachments declares that the committed batches have removed every use of
// the attachments before position, which is at most an earlier result of GetLogEnd.
func (e *Engine) ReleaseAttachments(position wal.Position) {
	if previous := e.firstAttachment.Swap(uint64(position)); wal.Position(previous).GetSegmentNumber() != position.GetSegmentNumber() {
		e.checkpointSignal.notify()
	}
}
