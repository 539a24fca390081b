package monitor

import (
	"github.com/nereidfs/nereid/internal/net/wire"
)

// ChunkStatus describes the redundancy of a set of chunks.
type ChunkStatus struct {
	// DegradedCount counts the chunks that lack a copy or a fragment on a live voter.
	DegradedCount int64 `json:"degraded_count"`
	// UnreadableCount counts the degraded chunks that the live nodes cannot restore.
	UnreadableCount int64 `json:"unreadable_count"`
	// SpareCount is the number of further disk losses that the least protected
	// degraded chunk survives, or -1 if it is unreadable. It is nil if no chunk is degraded.
	SpareCount *int `json:"spare_count"`
	// UncountedRangeCount counts the ranges without a live replica. All their chunks are unreadable, and the other fields omit them.
	UncountedRangeCount int `json:"uncounted_range_count"`
}

// AddChunks merges the status of other chunks into s.
func (s *ChunkStatus) AddChunks(other ChunkStatus) {
	s.DegradedCount += other.DegradedCount
	s.UnreadableCount += other.UnreadableCount
	s.UncountedRangeCount += other.UncountedRangeCount
	if other.SpareCount != nil && (s.SpareCount == nil || *other.SpareCount < *s.SpareCount) {
		s.SpareCount = other.SpareCount
	}
}

// BuildChunkStatus accepts nil, for a range that lacks nothing.
func BuildChunkStatus(backlog *wire.PayloadBacklog) ChunkStatus {
	if backlog == nil {
		return ChunkStatus{}
	}
	return ChunkStatus{DegradedCount: backlog.MissingCount, UnreadableCount: backlog.LostCount, SpareCount: new(int(backlog.MinSpareCount))}
}

// MergeBacklog combines two reports on one range. They may count the same chunks, so the result is a lower bound.
func MergeBacklog(backlogs map[uint64]*wire.PayloadBacklog, rangeID uint64, backlog *wire.PayloadBacklog) {
	if known := backlogs[rangeID]; known != nil {
		backlog = &wire.PayloadBacklog{
			MissingCount:  max(known.MissingCount, backlog.MissingCount),
			LostCount:     max(known.LostCount, backlog.LostCount),
			MinSpareCount: min(known.MinSpareCount, backlog.MinSpareCount),
		}
	}
	backlogs[rangeID] = backlog
}
