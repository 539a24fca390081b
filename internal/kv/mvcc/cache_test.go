package mvcc

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/nereidfs/nereid/internal/net/wire"
)

func TestCachedReadersAgreeWithTheirSnapshots(t *testing.T) {
	store, random := newTestStore(t), rand.New(rand.NewPCG(1, 2))
	var cached, plain [4]*Reader
	for stepIndex := range 20_000 {
		key, index := []byte{byte(random.IntN(6))}, random.IntN(len(cached))
		switch choice := random.IntN(12); {
		case choice == 0 || cached[index] == nil:
			snapshot := store.engine.NewSnapshot()
			t.Cleanup(func() { require.NoError(t, snapshot.Close()) })
			cached[index], plain[index] = store.cache.NewReader(snapshot), NewReader(snapshot, 0)
		case choice == 1:
			store.cache.DropUnused()
		case choice == 2:
			store.mutate(&wire.Operation{Group: testGroup, Key: key, Mutation: &wire.Operation_Delete{Delete: &wire.Delete{}}})
		case choice <= 4:
			value := &wire.Value{Fields: []int64{int64(stepIndex)}, Data: [][]byte{nil, []byte("data")}[choice%2]}
			store.mutate(&wire.Operation{Group: testGroup, Key: key, Mutation: &wire.Operation_Put{Put: value}})
		default:
			require.True(t, proto.Equal(plain[index].Get(testGroup, key), cached[index].Get(testGroup, key)), "step %d", stepIndex)
		}
	}
}

func TestCacheKeepsOnlyRecentlyUsedKeys(t *testing.T) {
	store := newTestStore(t)
	countLookups := func() int {
		reader := store.cache.NewReader(store.engine)
		reader.Get(testGroup, []byte("key"))
		return reader.GetKeyCount()
	}
	require.Equal(t, 1, countLookups())
	for range 3 {
		store.cache.DropUnused()
		require.Zero(t, countLookups())
	}
	store.cache.DropUnused()
	store.cache.DropUnused()
	require.Equal(t, 1, countLookups())
}
