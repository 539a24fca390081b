package mvcc

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

func TestCostLimitDoesNotChangeTheResult(t *testing.T) {
	headerKeys := [][]byte{[]byte("a"), []byte("b")}
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		unlimited, limited := newTestStore(t), newTestStore(t)
		limited.costLimit = 1 + random.Int64N(12*RowCost)
		generateOperation := func() *wire.Operation {
			key := headerKeys[random.IntN(len(headerKeys))]
			write := &wire.WriteExtent{Extent: &wire.Extent{Offset: random.Int64N(100), Length: 1 + random.Int64N(40), SourceId: random.Uint64()}}
			switch random.IntN(12) {
			case 0:
				return kvclient.ClipExtents(testGroup, key, write.Extent.Offset, write.Extent.GetEndOffset()).
					WithGuards(kvclient.FieldAtLeast(wire.ExtentFieldCoveredBytes, NewReader(unlimited.engine, 0).Get(testGroup, key).GetField(wire.ExtentFieldCoveredBytes)))
			case 1, 2:
				write.Mode, write.ReadTimestamp = wire.WriteExtent_REPLACE, max(1, unlimited.timestamp-random.Int64N(2))
				for extent := range NewReader(unlimited.engine, write.ReadTimestamp).ScanExtents(testGroup, key, write.Extent.Offset, write.Extent.GetEndOffset()) {
					write.CoveredBytes += extent.Length
				}
			case 3:
				write.Mode = wire.WriteExtent_APPEND
			case 4:
			default:
				write.Extent.Length = 1
			}
			return kvclient.WriteExtent(testGroup, key, write)
		}
		unlimited.mutate()
		limited.mutate()
		for range 40 {
			operations := []*wire.Operation{generateOperation(), generateOperation(), generateOperation(), generateOperation()}
			unlimited.mutate(operations...)
			limited.mutate(operations...)
			for _, key := range headerKeys {
				require.Equal(t, readExtentMap(unlimited, key), readExtentMap(limited, key))
				require.Equal(t, NewReader(unlimited.engine, 0).Get(testGroup, key), NewReader(limited.engine, 0).Get(testGroup, key))
			}
		}
	})
}
