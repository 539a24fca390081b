package wire

import (
	"cmp"
	"slices"
)

// SnapshotCatalogGroup is the system group of the SnapshotCatalog. Only nodes and administrators may change it.
const SnapshotCatalogGroup uint64 = 8

// SnapshotCatalogKey returns the only key of SnapshotCatalogGroup. Its Value.Timestamp is the version of the catalog.
func SnapshotCatalogKey() []byte { return []byte{'c'} }

// SnapshotCatalogFieldIsRecovered is a field of that key. A recovery of its range sets it to 1, and the next change of the catalog clears it.
const SnapshotCatalogFieldIsRecovered = 0

// DecodeSnapshotCatalog accepts a nil value. It fails the creations from before a recovery: lost replicas may
// have acknowledged them, and another attempt would give their names the contents of a later time.
func DecodeSnapshotCatalog(value *Value) (*SnapshotCatalog, error) {
	catalog := &SnapshotCatalog{}
	if err := catalog.UnmarshalVT(value.GetData()); err != nil || value.GetField(SnapshotCatalogFieldIsRecovered) == 0 {
		return catalog, err
	}
	catalog.IsRecovered = true
	for _, snapshot := range catalog.Snapshots {
		if snapshot.State == NamedSnapshot_CREATING {
			snapshot.State, snapshot.StateTime, snapshot.AttemptId = NamedSnapshot_FAILED, value.Timestamp, 0
			snapshot.Failure = "'nereid node recover' has lost the outcome of its creation"
		}
	}
	return catalog, nil
}

// IsReadable reports whether ranges serve the snapshot.
func (s *NamedSnapshot) IsReadable() bool {
	return s.GetState() == NamedSnapshot_READY || s.GetState() == NamedSnapshot_DAMAGED
}

// FindSnapshot returns the snapshot with name, in any state, or nil.
func (c *SnapshotCatalog) FindSnapshot(name string) *NamedSnapshot {
	for _, snapshot := range c.GetSnapshots() {
		if snapshot.Name == name {
			return snapshot
		}
	}
	return nil
}

// FindSnapshot returns the snapshot at timestamp, or nil.
func (s *RangeSnapshots) FindSnapshot(timestamp int64) *ListedSnapshot {
	if snapshot := s.findFirstSnapshot(timestamp); snapshot.GetTimestamp() == timestamp {
		return snapshot
	}
	return nil
}

// HasSnapshotWithin reports whether a snapshot is in [timestamp, endTimestamp).
func (s *RangeSnapshots) HasSnapshotWithin(timestamp, endTimestamp int64) bool {
	snapshot := s.findFirstSnapshot(timestamp)
	return snapshot != nil && snapshot.Timestamp < endTimestamp
}

func (s *RangeSnapshots) findFirstSnapshot(minTimestamp int64) *ListedSnapshot {
	snapshots := s.GetSnapshots()
	index, _ := slices.BinarySearchFunc(snapshots, minTimestamp, func(snapshot *ListedSnapshot, timestamp int64) int {
		return cmp.Compare(snapshot.Timestamp, timestamp)
	})
	if index == len(snapshots) {
		return nil
	}
	return snapshots[index]
}

// MergeResponse adds the ranges of other to r.
func (r *SnapshotStepResponse) MergeResponse(other *SnapshotStepResponse) {
	r.Intervals = append(r.Intervals, other.Intervals...)
	if !r.IsRefused && other.Failure != "" {
		r.Failure, r.IsRefused = other.Failure, other.IsRefused
	}
	r.Timestamp = max(r.Timestamp, other.Timestamp)
	r.ProposerIds = appendMissing(r.ProposerIds, other.ProposerIds)
	r.DamagedTimestamps = appendMissing(r.DamagedTimestamps, other.DamagedTimestamps)
	r.HistoryBytes += other.HistoryBytes
	for timestamp, byteCount := range other.RetainedBytes {
		if r.RetainedBytes == nil {
			r.RetainedBytes = map[int64]int64{}
		}
		r.RetainedBytes[timestamp] += byteCount
	}
}

func appendMissing[T comparable](set, elements []T) []T {
	for _, element := range elements {
		if !slices.Contains(set, element) {
			set = append(set, element)
		}
	}
	return set
}
