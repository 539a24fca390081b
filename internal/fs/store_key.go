package fs

import (
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// storeKey is the comparable form of a key.
type storeKey struct {
	group uint64
	key   string
}

func makeStoreKey(group uint64, key []byte) storeKey { return storeKey{group, string(key)} }

func makeAccessKey(inode uint64) storeKey { return makeStoreKey(inode, schema.AccessKey()) }

func makeEntryKey(directory uint64, name string) storeKey {
	return makeStoreKey(directory, schema.EntryKey(name))
}

func (k storeKey) buildRead() *wire.Read { return kvclient.ReadKey(k.group, []byte(k.key)) }
