package fs_test

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
)

// replayModel applies each change to a transaction and to the content that is expected after its commit.
type replayModel struct {
	t           *testing.T
	transaction *fs.Transaction
	expected    []byte
}

// beginReplay starts a transaction on an absent path, at which another client then creates size bytes.
func beginReplay(t *testing.T, writer, other *testClient, path string, size int) *replayModel {
	transaction, err := writer.BeginWrite(t.Context(), superuser, path, 0o644, false)
	require.NoError(t, err)
	t.Cleanup(transaction.Abort)
	expected := bytes.Repeat([]byte("O"), size)
	other.writeFile(path, expected)
	return &replayModel{t: t, transaction: transaction, expected: expected}
}

func (m *replayModel) growTo(size int) {
	m.expected = append(m.expected, make([]byte, max(size-len(m.expected), 0))...)
}

func (m *replayModel) writeBytes(value byte, offset, length int) {
	data := bytes.Repeat([]byte{value}, length)
	require.NoError(m.t, m.transaction.WriteAt(m.t.Context(), data, int64(offset)))
	m.growTo(offset + length)
	copy(m.expected[offset:], data)
}

func (m *replayModel) truncateTo(size int) {
	require.NoError(m.t, m.transaction.Truncate(m.t.Context(), int64(size)))
	m.growTo(size)
	m.expected = m.expected[:size]
}

func (m *replayModel) commitAndCompare(reader *testClient, path string) {
	require.NoError(m.t, m.transaction.Commit(m.t.Context()))
	require.True(m.t, bytes.Equal(m.expected, reader.readFile(path)))
}

// The latency makes the replay outlast the maintenance that stores the small holes of the unnamed file as zeros.
func TestReplayedTransactionKeepsTheBytesBetweenItsWrites(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		const recordBytes, recordCount = 256, 200
		writer, other := c.openClient(), c.openClient()
		model := beginReplay(t, writer, other, "/table", 2*recordCount*recordBytes)
		for index := range recordCount {
			model.writeBytes('E', 2*index*recordBytes, recordBytes)
		}
		model.writeBytes('C', 2*(recordCount-1)*recordBytes, 200)
		c.Network.SetLatency(20*time.Millisecond, 20*time.Millisecond)
		model.commitAndCompare(other, "/table")
	})
}

func TestReplayedTransactionMatchesModel(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		writer, other := c.openClient(), c.openClient()
		random := rand.New(rand.NewPCG(1, 1))
		for range 50 {
			model := beginReplay(t, writer, other, "/file", 1000)
			for index := range random.IntN(8) {
				if random.IntN(3) == 0 {
					model.truncateTo(random.IntN(1500))
				} else {
					model.writeBytes('a'+byte(index), random.IntN(1200), 1+random.IntN(300))
				}
			}
			model.commitAndCompare(other, "/file")
			other.unlinkPath("/file")
		}
	})
}
