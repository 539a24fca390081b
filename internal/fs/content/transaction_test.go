package content_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs/content"
)

func TestTransactionAppliesOnlyWhatItsTruncationsKeep(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		expected := fileModel(f.writeRandom(0, 1000))
		transaction := f.store.Begin(f.inode)
		defer transaction.Abort()
		for range 400 {
			size, offset, data := 500+f.random.IntN(1000), 490+f.random.IntN(1000), f.generateBytes(100)
			require.NoError(t, transaction.WriteAt(f.ctx, data, int64(offset)))
			expected.writeAt(data, offset)
			require.NoError(t, transaction.Truncate(f.ctx, int64(size)))
			expected.resize(size)
		}
		clipCount := 0
		for _, mutation := range transaction.BuildMutations() {
			if mutation.GetClipExtents() != nil {
				clipCount++
			}
		}
		require.Equal(t, 1, clipCount)
		_, err := transaction.Commit(f.ctx)
		require.NoError(t, err)
		f.startMaintenance(f.scanMarks)
		f.waitUntilIdle()
		f.requireContent(expected)
		f.requireCompleteReclamation()
	})
}

func TestOverwritesDoNotCountTowardTheIntervalLimit(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		const maxIntervalCount = 64
		var expected fileModel
		transaction := f.store.Begin(f.inode)
		defer transaction.Abort()
		transaction.SetMaxIntervalCount(maxIntervalCount)
		for index := range 10 * maxIntervalCount {
			offset, data := f.random.IntN(500), f.generateBytes(1+f.random.IntN(200))
			require.NoError(t, transaction.WriteAt(f.ctx, data, int64(offset)))
			if expected.writeAt(data, offset); index%100 == 0 {
				require.NoError(t, transaction.Truncate(f.ctx, int64(offset)))
				expected.resize(offset)
			}
		}
		_, err := transaction.Commit(f.ctx)
		require.NoError(t, err)
		f.startMaintenance(f.scanMarks)
		f.waitUntilIdle()
		f.requireContent(expected)
		f.requireCompleteReclamation()
	})
}

func TestDiscontiguousIntervalsAreLimited(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		transaction := f.store.Begin(f.inode)
		transaction.SetMaxIntervalCount(4)
		for index := range int64(5) {
			require.NoError(t, transaction.WriteAt(f.ctx, []byte{1}, 2*index))
		}
		_, err := transaction.Commit(f.ctx)
		require.ErrorIs(t, err, content.ErrTooLarge)
	})
}
