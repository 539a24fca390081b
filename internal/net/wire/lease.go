package wire

const (
	// HashedPrefixLength is the length of the prefix that a KeyHashScan selects.
	HashedPrefixLength = 1
	// MaxLeasedReadCount limits RangeRequest.LeasedReads.
	MaxLeasedReadCount = 16
)
