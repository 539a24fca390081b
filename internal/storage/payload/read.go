package payload

import (
	"context"
	"errors"
	"fmt"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// Read returns the verified bytes [offset, offset+length) of a payload, or
// ErrNotFound or ErrCorrupt. The caller releases the buffer.
func (s *Store) Read(ctx context.Context, reference *wire.PayloadReference, offset, length int) (*buffer.Buffer, error) {
	pinned, location, err := s.pinEntry(reference)
	if err != nil {
		return nil, err
	}
	defer s.unpinEntry(pinned)
	if offset < 0 || length < 0 || length > int(reference.Length)-offset {
		return nil, fmt.Errorf("offset %d and length %d are outside a payload of %d bytes", offset, length, reference.Length)
	}
	if location == nil {
		return nil, fmt.Errorf("%w: %x", ErrNotFound, pinned.id)
	}

	start := offset - offset%wire.ChecksumBlockSize
	end := min(alignUp(int64(offset+length), wire.ChecksumBlockSize), int64(reference.Length))
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	data := buffer.Allocate(int(alignUp(end, buffer.Alignment)) - start)
	err = s.files.useFile(location.SegmentId, func(file *segmentFile) error {
		if _, err := file.ReadAt(data.Bytes(), location.Offset+int64(start)); err != nil {
			return fmt.Errorf("%w: read %x from segment %d: %w", ErrCorrupt, pinned.id, location.SegmentId, err)
		}
		return verifyBlocks(reference, start, data.Bytes()[:int(end)-start])
	})
	if err != nil {
		data.Release()
		if errors.Is(err, ErrCorrupt) {
			s.markCorrupt(pinned, err)
		}
		return nil, err
	}
	data.Trim(offset-start, length)
	return data, nil
}

func verifyPayload(reference *wire.PayloadReference, data *buffer.Buffer) error {
	if len(data.Bytes()) != int(reference.Length) {
		return fmt.Errorf("%w: %x has %d bytes, expected %d", ErrCorrupt, reference.GetID(), len(data.Bytes()), reference.Length)
	}
	return verifyBlocks(reference, 0, data.Bytes())
}

func verifyBlocks(reference *wire.PayloadReference, offset int, data []byte) error {
	if err := reference.VerifyBlocks(offset, data); err != nil {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return nil
}
