package wire

const (
	// LogNodeCount nodes store a log, and LogQuorum of them acknowledge each record or fence.
	LogNodeCount = 3
	LogQuorum    = 2
	// MaxLogRecordBytes limits the data of one record.
	MaxLogRecordBytes = 1 << 20
	// MaxLogBytes limits the records of a log that no checkpoint covers. Each counts
	// as its data plus LogRecordOverheadBytes, so their number is bounded too.
	MaxLogBytes            = 32 << 20
	LogRecordOverheadBytes = 256
	// MaxHolderBytes limits the records that a holder has sent and not yet committed, and MaxClientRecordBytes the records of all holders of a client.
	MaxHolderBytes       = 12 << 20
	MaxClientRecordBytes = 48 << 20
)

// LogKey identifies a log.
type LogKey struct {
	Group        uint64
	DelegationID RequestKey
}

// GetKey returns the comparable identity of the log.
func (d *LogDescriptor) GetKey() LogKey {
	return LogKey{Group: d.GetGroup(), DelegationID: d.GetDelegationId().GetKey()}
}

// AcceptsLogs reports whether the members of the range are exactly LogNodeCount voters.
// Every move begins by adding a learner, so it is false during one.
func (d *RangeDescriptor) AcceptsLogs() bool {
	for _, replica := range d.Replicas {
		if replica.Role != ReplicaDescriptor_VOTER {
			return false
		}
	}
	return len(d.Replicas) == LogNodeCount
}
