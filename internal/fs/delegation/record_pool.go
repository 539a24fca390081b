package delegation

import "sync"

// minPooledLength is the record length below which the Go allocator is as cheap as the pool.
const minPooledLength = 4 << 10

// recordPool reuses the memory of records. A stream writes far more than it buffers, so new memory for each
// record would cost its zeroing, its page faults and most of the client's collections. It is safe for concurrent use.
//
// The pool and the records in use never exceed an earlier peak of those records by more than one.
type recordPool struct {
	mutex sync.Mutex
	// freeByLength holds no empty list. A stream repeats one length, so lengths are not rounded.
	freeByLength map[int][][]byte
}

// allocateData returns length bytes of arbitrary content.
func (p *recordPool) allocateData(length int) []byte {
	if data := p.takeOrEvict(length); data != nil {
		return data
	}
	return make([]byte, length)
}

// takeOrEvict returns free memory of length bytes. If there is none, it leaves that much of other lengths to the collector.
func (p *recordPool) takeOrEvict(length int) []byte {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.freeByLength[length] != nil {
		return p.takeLocked(length)
	}
	for otherLength := range p.freeByLength {
		for p.freeByLength[otherLength] != nil {
			if length -= len(p.takeLocked(otherLength)); length <= 0 {
				return nil
			}
		}
	}
	return nil
}

func (p *recordPool) takeLocked(length int) []byte {
	free := p.freeByLength[length]
	lastIndex := len(free) - 1
	data := free[lastIndex]
	if free[lastIndex], p.freeByLength[length] = nil, free[:lastIndex]; lastIndex == 0 {
		delete(p.freeByLength, length)
	}
	return data
}

// recycleData takes a result of allocateData that nothing uses any more.
func (p *recordPool) recycleData(data []byte) {
	if len(data) < minPooledLength {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.freeByLength == nil {
		p.freeByLength = map[int][][]byte{}
	}
	p.freeByLength[len(data)] = append(p.freeByLength[len(data)], data)
}

// evictAll leaves the free memory to the collector.
func (p *recordPool) evictAll() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.freeByLength = nil
}
