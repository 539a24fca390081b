package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

func FuzzDecodePage(f *testing.F) {
	reference, err := wire.NewPayloadReference([]byte("data")).MarshalVT()
	require.NoError(f, err)
	seed, err := (&wire.RaftSnapshotPage{
		Keys:   [][]byte{engine.EncodeKey(engine.TableLatest, 5, []byte("key")), engine.EncodeKey(engine.TableReference, 5, []byte("key"))},
		Values: [][]byte{nil, reference},
	}).MarshalVT()
	require.NoError(f, err)
	f.Add(seed)
	descriptor := &wire.RangeDescriptor{FirstGroup: 1, LastGroup: 1 << 32}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		page := &wire.RaftSnapshotPage{}
		if page.UnmarshalVT(encoded) != nil {
			return
		}
		if validatePage(page, descriptor) != nil {
			return
		}
		for _, key := range page.Keys {
			group, _ := engine.DecodeKey(key)
			require.True(t, descriptor.ContainsGroup(group))
		}
	})
}
