package buffer

import (
	"cmp"
	"slices"
	"sync"
	"unsafe"
)

const (
	// A copy below minDeferredLength costs less than its deferral.
	minDeferredLength = 4 << 10
	// maxDeferredCount keeps the result of ListSegments within the 1,024 segments of one writev.
	maxDeferredCount = 511
)

// DeferredCopies records copies from buffers into one message instead of making them, so that
// a vectored write can send the message from those buffers. Copy is safe for concurrent use.
// A nil DeferredCopies makes each copy at once.
type DeferredCopies struct {
	mutex  sync.Mutex
	copies []deferredCopy
}

// deferredCopy has a reference to owner, which holds source.
type deferredCopy struct {
	destination, source []byte
	owner               *Buffer
}

// Copy is copy(destination, source.Bytes()[offset:]). The destinations of the calls must not overlap.
func (d *DeferredCopies) Copy(destination []byte, source *Buffer, offset int) int {
	data := source.Bytes()[offset:]
	length := min(len(destination), len(data))
	if d != nil && length >= minDeferredLength && d.addCopy(deferredCopy{destination[:length], data[:length], source}) {
		return length
	}
	return copy(destination, data)
}

func (d *DeferredCopies) addCopy(added deferredCopy) (isAdded bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.copies) == maxDeferredCount {
		return false
	}
	added.owner.Retain()
	d.copies = append(d.copies, added)
	return true
}

// ListSegments returns slices whose concatenation is message after the copies, all of
// whose destinations must lie in message. They are valid until Apply or Discard.
func (d *DeferredCopies) ListSegments(message []byte) [][]byte {
	getOffset := func(deferred deferredCopy) int {
		return int(uintptr(unsafe.Pointer(&deferred.destination[0])) - uintptr(unsafe.Pointer(&message[0])))
	}
	slices.SortFunc(d.copies, func(a, b deferredCopy) int { return cmp.Compare(getOffset(a), getOffset(b)) })
	segments, listedLength := make([][]byte, 0, 2*len(d.copies)+1), 0
	for _, deferred := range d.copies {
		offset := getOffset(deferred)
		segments = append(segments, message[listedLength:offset], deferred.source)
		listedLength = offset + len(deferred.source)
	}
	return slices.DeleteFunc(append(segments, message[listedLength:]), func(segment []byte) bool { return len(segment) == 0 })
}

// Apply makes the recorded copies, and releases their buffers.
func (d *DeferredCopies) Apply() {
	if d != nil {
		for _, deferred := range d.copies {
			copy(deferred.destination, deferred.source)
		}
		d.Discard()
	}
}

// Discard forgets the recorded copies, and releases their buffers.
func (d *DeferredCopies) Discard() {
	if d != nil {
		for _, deferred := range d.copies {
			deferred.owner.Release()
		}
		d.copies = nil
	}
}
