package transfer

// If a later request of a read call fails, the kernel returns the length of the earlier ones, which programs
// take for the end of the file. So the first request stores the whole snapshot in the caller's buffer, or
// fails the call, and every reply repeats its part of that buffer. See journal/bugs/k13-short-read-in-outage.md.

import (
	"context"
	"errors"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

// minPieceLength is the least that a fill reads at once, also if its first request is short.
const minPieceLength = 512 << 10

// readSnapshot is the version of a file that a read call of several requests returns.
type readSnapshot struct {
	view *fs.View
	call *caller.Call
	// The buffer of the call at offset has filledLength bytes of the view. isFilled reports that those are all.
	offset, filledLength int64
	isFilled             bool
}

// fillBuffer fills the buffer of the call, and serves its first request into destination.
func (s *readSnapshot) fillBuffer(ctx context.Context, destination []byte) (int, error) {
	length, err := s.view.ReadAt(ctx, destination, s.offset)
	if err != nil || length < len(destination) || !s.call.CanRepeatBuffer() {
		return length, err
	}
	piece, totalLength := destination, min(s.call.Length, s.view.GetSize()-s.offset)
	if pieceLength := min(totalLength, minPieceLength); int64(len(piece)) < pieceLength {
		piece = append(make([]byte, 0, pieceLength), destination...)[:pieceLength]
	}
	for {
		// The view serves the requests for a part of the buffer that the mount cannot write.
		if err := s.call.StoreAt(piece[:length], s.filledLength); errors.Is(err, caller.ErrBadAddress) || errors.Is(err, caller.ErrNotInspectable) {
			break
		} else if err != nil {
			return 0, err
		}
		if s.filledLength += int64(length); s.filledLength == totalLength {
			s.isFilled = true
			break
		}
		if length, err = s.view.ReadAt(ctx, piece, s.offset+s.filledLength); err != nil {
			return 0, err
		}
	}
	return s.readAt(ctx, destination, s.offset)
}

// readAt serves the request of the call at offset.
func (s *readSnapshot) readAt(ctx context.Context, destination []byte, offset int64) (int, error) {
	position := offset - s.offset
	if s.isFilled || position+int64(len(destination)) <= s.filledLength {
		length, err := s.call.ReadAt(destination[:min(int64(len(destination)), s.filledLength-position)], position)
		// A buffer with PROT_WRITE alone is not readable.
		if !errors.Is(err, caller.ErrBadAddress) {
			return length, err
		}
	}
	return s.view.ReadAt(ctx, destination, offset)
}
