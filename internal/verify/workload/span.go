package workload

import (
	"bytes"
	"errors"
	"fmt"
)

// ErrMismatch reports a result that differs from the expected one.
var ErrMismatch = errors.New("mismatch")

// describeIncorrectBytes counts the zeros at the start of data, which point to a lost write or a wrong size.
func describeIncorrectBytes(data []byte, offset int64) error {
	return fmt.Errorf("%w: incorrect byte at offset %d, which begins a run of %d zeros", ErrMismatch, offset, len(data)-len(bytes.TrimLeft(data, "\x00")))
}

// File is the expected content of a file that no longer changes.
type File interface {
	GetSize() int64
	// VerifyBytes compares data, which it overwrites, with the bytes at offset.
	VerifyBytes(data []byte, offset int64) error
}

// VerifyRead checks data, which it overwrites, as the result of one read of requestedLength bytes at offset.
func VerifyRead(file File, data []byte, offset, requestedLength int64) error {
	if expectedLength := min(requestedLength, file.GetSize()-offset); int64(len(data)) != expectedLength {
		return fmt.Errorf("%w: read %d bytes at offset %d, expected %d", ErrMismatch, len(data), offset, expectedLength)
	}
	return file.VerifyBytes(data, offset)
}

func verifyEnd(file File, endOffset int64) error {
	if endOffset > file.GetSize() {
		return fmt.Errorf("%w: read up to offset %d, expected size %d", ErrMismatch, endOffset, file.GetSize())
	}
	return nil
}

// Span is the interval [Start, End) of a keystream. As a File, its offset 0 is at Start.
type Span struct {
	Start, End int64
	Content    Keystream
}

// GetSpan returns the interval [start, end).
func (k Keystream) GetSpan(start, end int64) Span { return Span{start, end, k} }

// GetSize implements File.
func (s Span) GetSize() int64 { return s.End - s.Start }

// VerifyBytes implements File.
func (s Span) VerifyBytes(data []byte, offset int64) error {
	if err := verifyEnd(s, offset+int64(len(data))); err != nil {
		return err
	}
	if index := s.Content.findDifference(data, s.Start+offset); index >= 0 {
		return describeIncorrectBytes(data[index:], offset+int64(index))
	}
	return nil
}

// WritePieces generates s in buffer, and passes each piece to write with its offset in the keystream.
func (s Span) WritePieces(buffer []byte, write func(data []byte, offset int64) error) error {
	for offset := s.Start; offset < s.End; offset += int64(len(buffer)) {
		data := buffer[:min(int64(len(buffer)), s.End-offset)]
		s.Content.Fill(data, offset)
		if err := write(data, offset); err != nil {
			return err
		}
	}
	return nil
}
