package wire

// RecoveryNumberShift divides a generation. The upper bits count the recoveries, so
// a recovered range supersedes whatever its lost members did, or go on to do.
const RecoveryNumberShift = 32

// GetRecoveryNumber is 0 unless the range descends from one that an administrator has recovered.
func (d *RangeDescriptor) GetRecoveryNumber() uint64 {
	return d.GetGeneration() >> RecoveryNumberShift
}
