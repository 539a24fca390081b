package content

import "context"

// Limits for the tests in package content_test, which start a cluster and so cannot be in this package.
const (
	PieceSize                   = pieceSize
	MaxInlineLength             = maxInlineLength
	FoldBytes                   = foldBytes
	FoldCount                   = foldCount
	BacklogBytes                = backlogBytes
	MaxFragmentCount            = maxFragmentCount
	MaxTransactionIntervalCount = maxTransactionIntervalCount
	RetentionTime               = retentionTime
)

// NewFoldFunc returns a function that runs the next fold of inode.
func (s *Store) NewFoldFunc(inode uint64) func(context.Context) error {
	var state foldState
	return func(ctx context.Context) error { return s.foldFile(ctx, inode, &state) }
}
