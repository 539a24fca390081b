package fs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/net/wire"
)

func TestRecoveryThatLosesACheckpointEndsItsDelegation(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		writer := cluster.openClient()
		stream := writer.startStream("/file")
		inode := stream.file.GetInode()
		cluster.TransferLeadership(inode, 0)
		stream.extendUntilDelegated()
		// Node 2 misses the checkpoints, and still gets the records and their truncation from the holder.
		for index := range 2 {
			cluster.BlockLink(index, 2)
		}
		for expectedCount := writer.GetDelegationCounts().Checkpoints + 2; writer.GetDelegationCounts().Checkpoints < expectedCount; {
			stream.extend(1000)
			time.Sleep(500 * time.Millisecond)
		}
		writer.process.Crash()
		for index := range 3 {
			host := cluster.GetStore(index).GetHost()
			step := &wire.RecoveryStep{Source: host.FindReplica(inode).GetDescriptor()}
			if index == 2 {
				step.Ranges = []*wire.RangeDescriptor{{FirstGroup: step.Source.FirstGroup, LastGroup: step.Source.LastGroup, Generation: 1 << wire.RecoveryNumberShift}}
			}
			require.NoError(t, host.Recover(step, func(*wire.RangeDescriptor) ([][]byte, error) { return nil, nil }))
		}
		cluster.Heal()

		reader := cluster.openClient()
		content := reader.readFile("/file")
		require.Less(t, len(content), len(stream.expected))
		require.Equal(t, stream.expected[:len(content)], content)
		reader.unlinkPath("/file")
	})
}
