package wire

// GetReserveBytes returns the part of a disk that NodeRecord.AvailableBytes omits: 1% of capacityBytes and at least 1 GiB, but at most an eighth.
func GetReserveBytes(capacityBytes int64) int64 {
	return min(capacityBytes/8, max(capacityBytes/100, 1<<30))
}
