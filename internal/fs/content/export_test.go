package content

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
