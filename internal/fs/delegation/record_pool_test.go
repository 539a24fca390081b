package delegation

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecordPoolReusesMemoryOnce(t *testing.T) {
	var pool recordPool
	data := pool.allocateData(minPooledLength)
	pool.recycleData(data)
	require.Same(t, &data[0], &pool.allocateData(minPooledLength)[0])
	require.NotSame(t, &data[0], &pool.allocateData(minPooledLength)[0])
}

func TestRecordPoolEvictsAsMuchAsItAllocates(t *testing.T) {
	var pool recordPool
	for range 5 {
		pool.recycleData(make([]byte, minPooledLength))
	}
	require.Len(t, pool.allocateData(2*minPooledLength+1), 2*minPooledLength+1)
	require.Len(t, pool.freeByLength[minPooledLength], 2)
	pool.allocateData(10 * minPooledLength)
	require.Empty(t, pool.freeByLength)
}
