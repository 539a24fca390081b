package mount

import (
	"maps"
	"slices"
	"sync"
)

// handleTable assigns the handle IDs of open files or directories. It never assigns 0.
type handleTable[Handle any] struct {
	mutex   sync.RWMutex
	handles map[uint64]*Handle
	lastID  uint64
}

func (t *handleTable[Handle]) add(handle *Handle) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.handles == nil {
		t.handles = make(map[uint64]*Handle)
	}
	t.lastID++
	t.handles[t.lastID] = handle
	return t.lastID
}

// find returns the handle with id, or nil.
func (t *handleTable[Handle]) find(id uint64) *Handle {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.handles[id]
}

// remove removes and returns the handle with id, or returns nil.
func (t *handleTable[Handle]) remove(id uint64) *Handle {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	handle := t.handles[id]
	delete(t.handles, id)
	return handle
}

func (t *handleTable[Handle]) list() []*Handle {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.Collect(maps.Values(t.handles))
}
