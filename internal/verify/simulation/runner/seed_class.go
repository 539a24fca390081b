package runner

// TakesSnapshots reports whether seed adds named snapshots to the workloads that it has drawn.
func TakesSnapshots(seed uint64) bool {
	return seed%1_000_000_000 >= 500_000_000
}
