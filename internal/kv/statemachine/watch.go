package statemachine

import "sync"

type watchedKey struct {
	group uint64
	key   string
}

type watch struct {
	changed      chan struct{}
	watcherCount int
}

// watchSet wakes the callers that wait for a key to change. It has its own
// mutex, because watchers come and go without the replica's write lock.
type watchSet struct {
	mutex   sync.Mutex
	watches map[watchedKey]*watch
}

// Watch returns a channel that is closed when key may have changed, and the
// function that ends the watch. Neither needs the replica's lock.
func (m *Machine) Watch(group uint64, key []byte) (changed <-chan struct{}, stop func()) {
	s, watched := &m.watches, watchedKey{group, string(key)}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.watches == nil {
		s.watches = map[watchedKey]*watch{}
	}
	entry := s.watches[watched]
	if entry == nil {
		entry = &watch{changed: make(chan struct{})}
		s.watches[watched] = entry
	}
	entry.watcherCount++
	return entry.changed, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if entry.watcherCount--; entry.watcherCount == 0 && s.watches[watched] == entry {
			delete(s.watches, watched)
		}
	}
}

func (s *watchSet) notifyKey(group uint64, key []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if entry := s.watches[watchedKey{group, string(key)}]; entry != nil {
		close(entry.changed)
		delete(s.watches, watchedKey{group, string(key)})
	}
}

func (s *watchSet) notifyAll() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, entry := range s.watches {
		close(entry.changed)
	}
	s.watches = nil
}
