package content_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs/content"
)

func (f *fixture) beginAsUser(userID uint32) (*content.Transaction, error) {
	transaction := f.store.Begin(f.inode)
	f.t.Cleanup(transaction.Abort)
	return transaction, transaction.ChargeUser(userID)
}

func TestTransactionsBeyondTheBuffersOfTheirUserStageTheirBytes(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		data, bufferBytes := f.generateBytes(mebibyte), 0
		for range content.MaxUserBufferBytes/mebibyte + 3 {
			transaction, err := f.beginAsUser(1)
			require.NoError(t, err)
			require.NoError(t, transaction.WriteAt(f.ctx, data[1:], 0))
			bufferBytes += transaction.GetBufferBytes()
		}
		require.LessOrEqual(t, bufferBytes, content.MaxUserBufferBytes+mebibyte)

		other, err := f.beginAsUser(2)
		require.NoError(t, err)
		require.NoError(t, other.WriteAt(f.ctx, data[1:], 0))
		require.Equal(t, len(data)-1, other.GetBufferBytes())

		unbuffered, err := f.beginAsUser(1)
		require.NoError(t, err)
		offset := 0
		for _, length := range []int{10, 100 * kibibyte, 600 * kibibyte, 10, 3000, 3000, 100 * kibibyte, 200 * kibibyte, 5} {
			require.NoError(t, unbuffered.WriteAt(f.ctx, data[offset:][:length], int64(offset)))
			offset += length
		}
		_, err = unbuffered.Commit(f.ctx)
		require.NoError(t, err)
		f.requireContent(data[:offset])
	})
}

func TestOnlyTheUserAtALimitOfTransactionsIsRefused(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		transactions := make([]*content.Transaction, content.MaxUserTransactionCount)
		for index := range transactions {
			var err error
			transactions[index], err = f.beginAsUser(1)
			require.NoError(t, err)
		}
		_, err := f.beginAsUser(1)
		require.ErrorIs(t, err, syscall.ENOMEM)
		for index := range content.MaxUserIntervalCount {
			require.NoError(t, transactions[index/content.MaxTransactionIntervalCount].Truncate(f.ctx, 0))
		}
		require.ErrorIs(t, transactions[len(transactions)-1].Truncate(f.ctx, 0), syscall.ENOMEM)

		other, err := f.beginAsUser(2)
		require.NoError(t, err)
		require.NoError(t, other.Truncate(f.ctx, 0))
		transactions[0].Abort()
		next, err := f.beginAsUser(1)
		require.NoError(t, err)
		require.NoError(t, next.Truncate(f.ctx, 0))
	})
}
