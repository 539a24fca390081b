package runner

// TakesSnapshots reports whether seed adds named snapshots to the workloads that it has drawn.
func TakesSnapshots(seed uint64) bool {
	return seed%1_000_000_000 >= 500_000_000
}

// MergesRanges reports whether seed adds merges of ranges to the faults that it has drawn.
func MergesRanges(seed uint64) bool {
	return seed%500_000_000 >= 250_000_000
}
