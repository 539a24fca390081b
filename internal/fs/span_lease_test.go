package fs_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A record of a delegation does not pass through the leader, so its grant must recall every span lease.
func TestSpanLeaseHidesNoDelegatedWrite(t *testing.T) {
	const recordLength, readCount = 100, 12
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		writerClient, record := cluster.openClient(), make([]byte, recordLength)
		writerClient.writeFile("/file", make([]byte, 10*readCount*recordLength))
		writer, reader := writerClient.openFile("/file"), cluster.openClient().openFile("/file")
		for index := range int64(readCount) {
			if require.NoError(t, getError(reader.ReadAt(t.Context(), record, index*recordLength))); index == 0 {
				require.NoError(t, writeAt(t, writer, []byte("!"), 0))
			}
		}
		for range 20 {
			require.NoError(t, writeAt(t, writer, []byte("!"), 0))
		}
		require.NoError(t, writeAt(t, writer, []byte("!"), readCount*recordLength))
		require.Positive(t, writerClient.GetDelegationCounts().Records)
		require.NoError(t, getError(reader.ReadAt(t.Context(), record, readCount*recordLength)))
		require.Equal(t, "!", string(record[:1]))
	})
}
