package content

import "context"

// Limits for the tests in package content_test, which start a cluster and so cannot be in this package.
const (
	PieceSize                   = pieceSize
	MaxInlineLength             = maxInlineLength
	CompactionBytes             = compactionBytes
	CompactionCount             = compactionCount
	BacklogBytes                = backlogBytes
	MaxFragmentCount            = maxFragmentCount
	MaxTransactionIntervalCount = maxTransactionIntervalCount
	RetentionTime               = retentionTime
)

// NewCompactionFunc returns a function that runs the next compaction of inode.
func (s *Store) NewCompactionFunc(inode uint64) func(context.Context) error {
	var state compactionState
	return func(ctx context.Context) error { return s.compactInlineExtents(ctx, inode, &state) }
}
