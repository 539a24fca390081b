package transfer

// An io_uring resumes a short read by itself, and adds the bytes by which the file has grown meanwhile. That request
// equals one with which the program reads the rest of its buffer. Serving it is right for both if the earlier bytes
// are unchanged. Otherwise it gets EINTR, on which the ring reports the earlier count, and a program repeats its call.

import (
	"context"
	"fmt"
	"hash/maphash"
	"slices"
	"sync"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

// maxShortReadCount bounds the calls on one file that can wait for their resumption at once.
const maxShortReadCount = 1024

var hashSeed = maphash.MakeSeed()

// shortRead is a read of [offset, endOffset) that has found the end of the file at nextOffset, after bytes with hash.
type shortRead struct {
	offset, nextOffset, endOffset int64
	hash                          uint64
}

// shortReadList holds the last short reads of a file, oldest first.
type shortReadList struct {
	mutex sync.Mutex
	reads []shortRead
}

func (l *shortReadList) addRead(read shortRead) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.reads = append(l.reads[max(0, len(l.reads)-maxShortReadCount):], read)
}

// takeResumed returns the reads that request can resume, and removes the oldest of them.
func (l *shortReadList) takeResumed(request caller.Request) (reads []shortRead) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.reads = slices.DeleteFunc(l.reads, func(read shortRead) bool {
		if read.nextOffset != request.Offset || read.endOffset != request.Offset+int64(request.Length) {
			return false
		}
		reads = append(reads, read)
		return len(reads) == 1
	})
	return slices.Compact(reads)
}

// readAlone serves a request that is no part of a known longer call.
func (r *Read) readAlone(ctx context.Context, destination []byte, copies *buffer.DeferredCopies) (int, error) {
	offset, resumed := r.request.Offset, r.file.shortReads.takeResumed(r.request)
	length, err := r.file.file.ReadDeferred(ctx, destination, offset, copies)
	if err != nil || length == 0 {
		return 0, err
	}
	if len(resumed) > 0 {
		if call, err := r.service.inspector.FindCall(r.request); err != nil {
			return 0, err
		} else if call.Source == caller.SourceRing {
			copies.Discard()
			return r.resumeShortReads(ctx, destination, resumed)
		}
	}
	if length < len(destination) {
		copies.Apply()
		r.file.shortReads.addRead(shortRead{offset, offset + int64(length), offset + int64(len(destination)), maphash.Bytes(hashSeed, destination[:length])})
	}
	return length, nil
}

// resumeShortReads serves the request from a version that still has the bytes of each of resumed.
func (r *Read) resumeShortReads(ctx context.Context, destination []byte, resumed []shortRead) (int, error) {
	firstOffset := slices.MinFunc(resumed, func(a, b shortRead) int { return int(a.offset - b.offset) }).offset
	view, err := r.file.file.OpenView(ctx, firstOffset, resumed[0].endOffset-firstOffset)
	if err != nil {
		return 0, err
	}
	defer view.Close()
	length, err := view.ReadAt(ctx, destination, r.request.Offset)
	if err != nil || length == 0 {
		return 0, err
	}
	for _, read := range resumed {
		hash, err := hashInterval(ctx, view, read.offset, read.nextOffset)
		if err != nil {
			return 0, err
		}
		if hash.Sum64() != read.hash {
			return 0, fmt.Errorf("%w: the bytes before offset %d have changed since an io_uring read them", ErrInterrupted, read.nextOffset)
		}
		if _, _ = hash.Write(destination[:length]); length < len(destination) {
			r.file.shortReads.addRead(shortRead{read.offset, read.nextOffset + int64(length), read.endOffset, hash.Sum64()})
		}
	}
	return length, nil
}

// hashInterval hashes the bytes [offset, endOffset) of view, which has all of them.
func hashInterval(ctx context.Context, view *fs.View, offset, endOffset int64) (*maphash.Hash, error) {
	var hash maphash.Hash
	hash.SetSeed(hashSeed)
	for piece := make([]byte, min(endOffset-offset, minPieceLength)); offset < endOffset; offset += int64(len(piece)) {
		length, err := view.ReadAt(ctx, piece[:min(endOffset-offset, int64(len(piece)))], offset)
		if err != nil {
			return nil, err
		}
		_, _ = hash.Write(piece[:length])
	}
	return &hash, nil
}
