package mount

// If a later request of a read call fails, the kernel returns the length of the earlier ones, which programs
// take for the end of the file. So the first request stores the whole snapshot in the caller's buffer, or
// fails the call, and every reply repeats its part of that buffer. See journal/bugs/k13-short-read-in-outage.md.

import (
	"context"
	"errors"
	"maps"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

// maxSnapshotCount bounds the attempts of a read whose snapshot is freed, as after a pause of the mount.
const maxSnapshotCount = 3

// bufferFills holds the last call of each thread whose buffer a request has begun to fill.
//
// An asynchronous read can be mistaken for any request of a call. The true request then repeats its part of the buffer.
type bufferFills struct {
	mutex sync.Mutex
	fills map[uint32]*bufferFill
}

type bufferFill struct {
	call  caller.Call
	ended chan struct{}
	// buffer is nil, or set before ended is closed.
	buffer readBuffer
	// The other fields are set before ended is closed, and only if the buffer has the whole snapshot.
	inode                uint64
	offset, filledLength int64
	// threadStartTime tells the thread from a later one with its ID and its number of completed calls.
	threadStartTime string
}

// readFilledBuffer serves a request within a call in progress whose buffer has been filled. beginCallUse must precede it.
func (s *server) readFilledBuffer(request caller.Request, destination []byte) (length int, isServed bool) {
	fills := &s.splitCalls.fills
	fills.mutex.Lock()
	fill := fills.fills[request.ThreadID]
	fills.mutex.Unlock()
	if fill == nil || !fill.hasEnded() || fill.inode != request.Inode {
		return 0, false
	}
	position := request.Offset - fill.offset
	if position < 0 || position > fill.filledLength || position+int64(request.Length) > fill.call.Length {
		return 0, false
	}
	if isInProgress, _ := s.inspector.IsInProgress(&fill.call); !isInProgress || caller.ReadStartTime(request.ThreadID) != fill.threadStartTime {
		return 0, false
	}
	length, err := fill.buffer.ReadAt(destination[:min(int64(request.Length), fill.filledLength-position)], position)
	return length, err == nil
}

// beginFill returns a fill whose channel the caller must close, or nil once an earlier fill of call has ended.
func (f *bufferFills) beginFill(threadID uint32, call caller.Call) *bufferFill {
	for {
		f.mutex.Lock()
		previous := f.fills[threadID]
		if previous == nil || previous.hasEnded() && !previous.call.IsSameCall(&call) {
			defer f.mutex.Unlock()
			if f.fills == nil {
				f.fills = make(map[uint32]*bufferFill)
			}
			if previous != nil {
				previous.closeBuffer()
			}
			f.fills[threadID] = &bufferFill{call: call, ended: make(chan struct{})}
			return f.fills[threadID]
		}
		f.mutex.Unlock()
		if <-previous.ended; previous.call.IsSameCall(&call) {
			return nil
		}
	}
}

func (f *bufferFill) hasEnded() bool { return isClosed(f.ended) }

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// sweepFills forgets the calls that have returned.
func (f *bufferFills) sweepFills(inspector *caller.Inspector) {
	f.mutex.Lock()
	fills := maps.Clone(f.fills)
	f.mutex.Unlock()
	for threadID, fill := range fills {
		if isInProgress, err := inspector.IsInProgress(&fill.call); isInProgress || err != nil || !fill.hasEnded() {
			continue
		}
		f.mutex.Lock()
		if f.fills[threadID] == fill {
			delete(f.fills, threadID)
		}
		f.mutex.Unlock()
		fill.closeBuffer()
	}
}

// beginSplitRead serves request, the first of call, into destination. The caller owns the result, which may be nil.
func (s *server) beginSplitRead(input *fuse.ReadIn, handle *fileHandle, request caller.Request, call caller.Call, destination []byte) (*splitCall, int, error) {
	ctx := s.beginRequest(call.Length)
	ctx.header = &input.InHeader
	defer s.endRequest(ctx, &input.InHeader)
	// The claim precedes every reply, also one without a fill, so that no fill outlasts the call.
	fill := s.splitCalls.fills.beginFill(request.ThreadID, call)
	if fill != nil {
		defer close(fill.ended)
	} else if length, isServed := s.readFilledBuffer(request, destination); isServed {
		return nil, length, nil
	}
	openBuffer := sync.OnceValues(func() (readBuffer, error) {
		current, inspectionError := s.inspector.FindCall(request)
		if mayFill := fill != nil && inspectionError == nil && current.IsSameCall(&call); !mayFill {
			return nil, nil
		}
		err := fill.openBuffer()
		return fill.buffer, err
	})
	for snapshotCount := 1; ; snapshotCount++ {
		split := &splitCall{call: call, handleID: input.Fh, isRead: true, offset: request.Offset, endOffset: request.Offset + call.Length}
		length, err := split.readSnapshot(ctx, handle.file, destination, openBuffer)
		if err == nil && split.isFilled {
			fill.inode, fill.offset, fill.filledLength, fill.threadStartTime = request.Inode, split.offset, split.filledLength, caller.ReadStartTime(request.ThreadID)
		}
		if err == nil {
			return split, length, nil
		}
		split.close()
		if errors.Is(context.Cause(ctx), errInterrupted) {
			return nil, 0, errInterrupted
		} else if !fs.IsSnapshotLost(err) || snapshotCount == maxSnapshotCount {
			return nil, 0, err
		}
	}
}

// readSnapshot opens the view of c, and serves its first request into destination. openBuffer returns nil to forbid a fill.
func (c *splitCall) readSnapshot(ctx context.Context, file *fs.File, destination []byte, openBuffer func() (readBuffer, error)) (length int, err error) {
	if c.view, err = file.OpenView(ctx, c.offset, c.call.Length); err != nil {
		return 0, err
	}
	if length, err = c.view.ReadAt(ctx, destination, c.offset); err != nil || length < len(destination) {
		return length, err
	}
	if c.buffer, err = openBuffer(); err != nil || c.buffer == nil {
		return length, err
	}
	piece, endOffset := destination, min(c.endOffset, c.view.GetSize())
	if pieceLength := min(endOffset-c.offset, maxRequestLength); int64(len(piece)) < pieceLength/2 {
		piece = append(make([]byte, 0, pieceLength), destination...)[:pieceLength]
	}
	for {
		// The view serves the requests for a part of the buffer that the mount cannot write.
		if err := c.buffer.StoreAt(piece[:length], c.filledLength); errors.Is(err, caller.ErrBadAddress) || errors.Is(err, caller.ErrNotInspectable) {
			break
		} else if err != nil {
			return 0, err
		}
		if c.filledLength += int64(length); c.offset+c.filledLength == endOffset {
			c.isFilled = true
			break
		}
		if length, err = c.view.ReadAt(ctx, piece, c.offset+c.filledLength); err != nil {
			return 0, err
		}
	}
	return c.readAt(ctx, destination, c.offset)
}

// readAt serves a request of the read call c.
func (c *splitCall) readAt(ctx context.Context, destination []byte, offset int64) (int, error) {
	position := offset - c.offset
	if c.isFilled || position+int64(len(destination)) <= c.filledLength {
		length, err := c.buffer.ReadAt(destination[:min(int64(len(destination)), c.filledLength-position)], position)
		// A buffer with PROT_WRITE alone is not readable.
		if !errors.Is(err, caller.ErrBadAddress) {
			return length, err
		}
	}
	return c.view.ReadAt(ctx, destination, offset)
}
