package content

import "github.com/nereidfs/nereid/internal/net/wire"

// Limits for the tests in package content_test, which start a cluster and so cannot be in this package.
const (
	MaxInlineLength             = maxInlineLength
	BacklogBytes                = backlogBytes
	MaxUserBufferBytes          = maxUserBufferBytes
	MaxTransactionIntervalCount = maxTransactionIntervalCount
)

// BuildMutations returns the changes of the extent map for the staged writes and the truncations.
func (t *Transaction) BuildMutations() []*wire.Operation { return t.buildChange(nil).mutations }

// SetMaxIntervalCount replaces maxTransactionIntervalCount.
func (t *Transaction) SetMaxIntervalCount(count int) { t.maxIntervalCount = count }

// GetBufferBytes returns the capacity of the buffer for the latest bytes.
func (t *Transaction) GetBufferBytes() int { return cap(t.pending) }
