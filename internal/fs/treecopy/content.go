package treecopy

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/nereidfs/nereid/internal/base/buffer"
)

const bufferBytes = 4 << 20

var (
	errSourceChanged      = errors.New("the file changed during the copy")
	errDestinationChanged = errors.New("the destination changed during the copy")
	errContentDiffers     = errors.New("the destination has other bytes than the source")
)

// visitData passes the bytes of source that are in no hole to visit, in order.
func visitData(ctx context.Context, source file, size int64, visit writeFunction) error {
	if size == 0 {
		return nil
	}
	memory := buffer.Allocate(int(min(size, bufferBytes)))
	defer memory.Release()
	for offset, holeOffset := int64(0), int64(0); offset < size; {
		err := ctx.Err()
		if err == nil && offset == holeOffset {
			if offset, err = source.SeekData(ctx, offset); err == nil {
				holeOffset, err = source.SeekHole(ctx, offset)
			}
		}
		if errors.Is(err, syscall.ENXIO) {
			return nil
		} else if err != nil {
			return err
		} else if holeOffset > size || holeOffset <= offset {
			return errSourceChanged
		}
		data := memory.Bytes()[:min(holeOffset-offset, bufferBytes)]
		if length, err := source.ReadAt(ctx, data, offset); err != nil {
			return err
		} else if length < len(data) {
			return errSourceChanged
		}
		if err := visit(data, offset); err != nil {
			return err
		}
		offset += int64(len(data))
	}
	return nil
}

// compareContent returns errContentDiffers unless two files of size bytes are equal. It reads no interval that is a hole in both.
func compareContent(ctx context.Context, source, destination file, size int64) error {
	actual := make([]byte, min(size, bufferBytes))
	return visitData(ctx, dataUnion{source, destination}, size, func(expected []byte, offset int64) error {
		length, err := destination.ReadAt(ctx, actual[:len(expected)], offset)
		if err == nil && !bytes.Equal(expected, actual[:length]) {
			return fmt.Errorf("%d bytes at offset %d: %w", len(expected), offset, errContentDiffers)
		}
		return err
	})
}

// dataUnion has the bytes of its file, and has data wherever that or other has.
type dataUnion struct {
	file
	other file
}

func (u dataUnion) SeekData(ctx context.Context, offset int64) (int64, error) {
	dataOffset, err := u.file.SeekData(ctx, offset)
	otherOffset, otherErr := u.other.SeekData(ctx, offset)
	switch {
	case errors.Is(err, syscall.ENXIO):
		return otherOffset, otherErr
	case errors.Is(otherErr, syscall.ENXIO):
		return dataOffset, err
	default:
		return min(dataOffset, otherOffset), errors.Join(err, otherErr)
	}
}

func (u dataUnion) SeekHole(ctx context.Context, offset int64) (int64, error) {
	holeOffset, err := u.file.SeekHole(ctx, offset)
	otherOffset, otherErr := u.other.SeekHole(ctx, offset)
	if err = errors.Join(err, otherErr); errors.Is(err, syscall.ENXIO) {
		return 0, errContentDiffers
	}
	return max(holeOffset, otherOffset), err
}
