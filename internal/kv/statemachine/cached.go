package statemachine

import "github.com/nereidfs/nereid/internal/kv/mvcc"

// GetCache returns the cache of the range's latest values. Only its NewReader needs the replica's read lock.
func (m *Machine) GetCache() *mvcc.Cache { return m.cache.Load() }
