package content

// Limits for the tests in package content_test, which start a cluster and so cannot be in this package.
const (
	MaxInlineLength             = maxInlineLength
	BacklogBytes                = backlogBytes
	MaxTransactionIntervalCount = maxTransactionIntervalCount
)
