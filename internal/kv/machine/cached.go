package machine

import "github.com/nereidfs/nereid/internal/net/wire"

// FindCachedValue returns the latest value of key if a recent command has used it.
// It needs the replica's read lock, and the value must not be modified.
func (m *Machine) FindCachedValue(group uint64, key []byte) (value *wire.Value, isCached bool) {
	return m.cache.FindValue(group, key)
}
