package concurrent

import "sync/atomic"

// StoreMax sets target to value if value is higher.
func StoreMax(target *atomic.Int64, value int64) {
	for {
		if current := target.Load(); value <= current || target.CompareAndSwap(current, value) {
			return
		}
	}
}

// StoreMin sets target to value if value is lower.
func StoreMin(target *atomic.Int64, value int64) {
	for {
		if current := target.Load(); value >= current || target.CompareAndSwap(current, value) {
			return
		}
	}
}
