package kvserver_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func TestTruncateReportsTheRecordsOfALateCall(t *testing.T) {
	runLogTest(t, testcluster.Config{}, func(t *testing.T, log *testLog) {
		log.writeRecords(1000)
		time.Sleep(time.Second)
		require.Zero(t, log.writer.Truncate(1))

		log.blockHolder(log.nodeIndexes[2])
		log.writeRecords(1 << 20)
		require.EqualValues(t, 2, log.writer.Truncate(2))
	})
}
