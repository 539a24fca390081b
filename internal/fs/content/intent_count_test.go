package content_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/schema"
)

func TestTransactionStagesLongRunOfSmallWritesInWholeChunks(t *testing.T) {
	runWithCodedFixture(t, func(t *testing.T, f *fixture) {
		const writeLength = 100_003
		expected, transaction := f.generateBytes(3*schema.ChunkSize), f.store.Begin(f.inode)
		defer transaction.Abort()
		for offset := 0; offset < len(expected); offset += writeLength {
			require.NoError(t, transaction.WriteAt(f.ctx, expected[offset:min(offset+writeLength, len(expected))], int64(offset)))
		}
		_, err := transaction.Commit(f.ctx)
		require.NoError(t, err)
		require.Len(t, f.listIntents(), schema.ChunkSize/content.PieceSize+2)
		f.requireContent(expected)
	})
}
