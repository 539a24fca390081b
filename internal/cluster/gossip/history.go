package gossip

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// maxSkippedIntervalCount bounds an epoch on a filesystem where every start counts as a copy.
const maxSkippedIntervalCount = 64

// History holds the latest known epoch of each node. It tells a restored cluster from the one that continued after the backup.
//
// A node on a copy keeps the epoch of that copy until it is confirmed, so any higher number shows that the copy is old.
// It then publishes the numbers that it has skipped. Whoever holds one of those belongs to the discarded history.
// A move skips no number that existed, so it separates no nodes.
type History struct {
	nodeID uint64

	mutex         sync.RWMutex
	isUnconfirmed bool
	// highestLackedNumber is the highest one that a peer has reported for this node while it was unconfirmed.
	highestLackedNumber uint64
	// epochs has immutable values.
	epochs map[uint64]*wire.NodeEpoch
	// digest is the XOR of the hashes of epochs.
	digest uint64
}

// historyRelation describes the history of a peer.
type historyRelation int

const (
	historyShared historyRelation = iota
	// historyLater has continued after the unconfirmed copy on which this node runs.
	historyLater
	// historyRestored has discarded that of this node.
	historyRestored
	// historyForeign differs in another way, which this node need not act on.
	historyForeign
)

// NewHistory returns the history of the node of own. isUnconfirmed is that of wire.NodeIdentity.
func NewHistory(own *wire.NodeEpoch, isUnconfirmed bool, saved *wire.History) *History {
	h := &History{nodeID: own.NodeId, isUnconfirmed: isUnconfirmed, epochs: map[uint64]*wire.NodeEpoch{}}
	h.mergeEpochsLocked(own)
	h.mergeEpochsLocked(saved.GetEpochs()...)
	return h
}

// GetEpoch returns nil for an unknown node.
func (h *History) GetEpoch(nodeID uint64) *wire.NodeEpoch {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.epochs[nodeID]
}

// CountNodes returns the number of nodes with an epoch. It never falls.
func (h *History) CountNodes() int {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return len(h.epochs)
}

// BuildNextEpoch returns the argument of the next PublishEpoch. Its number is at least minNumber.
func (h *History) BuildNextEpoch(isStart bool, minNumber uint64) *wire.NodeEpoch {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	previous := h.epochs[h.nodeID]
	next := previous.CloneVT()
	next.Number = max(previous.Number+1, h.highestLackedNumber+1, minNumber)
	if interval := (&wire.NodeEpoch_Interval{Start: previous.Number, End: next.Number}); isStart {
		next.LastStart = interval
	} else if h.isUnconfirmed {
		next.Skipped = append(next.Skipped, interval)
		next.Skipped = next.Skipped[max(len(next.Skipped)-maxSkippedIntervalCount, 0):]
	}
	return next
}

// PublishEpoch confirms this node with a durable epoch.
func (h *History) PublishEpoch(own *wire.NodeEpoch) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isUnconfirmed = false
	h.mergeEpochsLocked(own)
}

// LacksEpoch reports whether number, which a peer holds for this node, is from a state that the data directory never had.
func (h *History) LacksEpoch(number uint64) bool {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	own := h.epochs[h.nodeID]
	// A discarded number exceeds the confirmed one if a clock was wrong.
	return (h.isUnconfirmed || len(own.Skipped) > 0) && number > own.Number || hasSkipped(own, number)
}

// BuildReport returns the current content.
func (h *History) BuildReport() *wire.HistoryReport {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	epochs := slices.SortedFunc(maps.Values(h.epochs), func(a, b *wire.NodeEpoch) int { return cmp.Compare(a.NodeId, b.NodeId) })
	return &wire.HistoryReport{NodeId: h.nodeID, IsUnconfirmed: h.isUnconfirmed, History: &wire.History{Epochs: epochs}}
}

func (h *History) getDigest() uint64 {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.digest
}

// mergeReport changes nothing unless the result is historyShared.
func (h *History) mergeReport(report *wire.HistoryReport) historyRelation {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var isSelfDiscarded, isPeerOutdated, isForked bool
	for _, remote := range report.History.GetEpochs() {
		local := h.epochs[remote.NodeId]
		if h.isUnconfirmed && remote.NodeId == h.nodeID && remote.Number > local.Number {
			h.highestLackedNumber = max(h.highestLackedNumber, remote.Number)
			return historyLater
		}
		isSelfDiscarded = isSelfDiscarded || hasSkipped(remote, local.GetNumber())
		isPeerOutdated = isPeerOutdated || hasSkipped(local, remote.Number) ||
			report.IsUnconfirmed && remote.NodeId == report.NodeId && remote.Number < local.GetNumber()
		// The fork of a third node's directory does not separate these two.
		isForked = isForked || (remote.NodeId == h.nodeID || remote.NodeId == report.NodeId) && (hasForked(local, remote) || hasForked(remote, local))
	}
	switch {
	case isSelfDiscarded && !isPeerOutdated:
		return historyRestored
	case isPeerOutdated || isForked:
		return historyForeign
	}
	h.mergeEpochsLocked(report.History.GetEpochs()...)
	return historyShared
}

func (h *History) mergeEpochsLocked(epochs ...*wire.NodeEpoch) {
	for _, epoch := range epochs {
		if previous := h.epochs[epoch.NodeId]; previous != nil {
			h.digest ^= hashEpoch(previous)
			epoch = mergeEpochs(previous, epoch)
		}
		h.digest ^= hashEpoch(epoch)
		h.epochs[epoch.NodeId] = epoch
	}
}

func mergeEpochs(earlier, later *wire.NodeEpoch) *wire.NodeEpoch {
	if earlier.Number > later.Number {
		earlier, later = later, earlier
	}
	// Neither a confirmed copy nor a rolled-back one is evidence against its original.
	isOriginal := earlier.Original != nil && !earlier.Original.IsRolledBack && earlier.Original.Number == later.LastStart.GetStart()
	isRolledBack := containsNumber(later.LastStart, earlier.Number) && !hasForked(earlier, later) && !isOriginal
	if earlier.IsRolledBack && !isRolledBack { // The mark passes to the later epochs of that directory.
		isRolledBack = later.LastStart.GetEnd() == earlier.LastStart.GetEnd() || later.LastStart.GetStart() == earlier.Number
	}
	if !isRolledBack && (!later.IsRolledBack || earlier.Number == later.Number) {
		return later
	}
	original := cmp.Or(earlier.Original, earlier)
	if later.Original != nil {
		original = mergeEpochs(original, later.Original)
	}
	later = later.CloneVT()
	later.IsRolledBack, later.Original = true, original.CloneVT()
	later.Original.Original = nil
	return later
}

func hashEpoch(epoch *wire.NodeEpoch) uint64 {
	if epoch.GetIsRolledBack() {
		return hashPair(epoch.NodeId^hashEpoch(epoch.Original), ^epoch.Number)
	}
	return hashPair(epoch.GetNodeId(), epoch.GetNumber())
}

// hasForked reports whether later is from an original that has started again after earlier was confirmed on its copy.
func hasForked(earlier, later *wire.NodeEpoch) bool {
	intervals := earlier.GetSkipped()
	return len(intervals) > 0 && later.GetNumber() > earlier.Number && !slices.ContainsFunc(later.Skipped, func(interval *wire.NodeEpoch_Interval) bool {
		return interval.End >= intervals[len(intervals)-1].End
	})
}

func hasSkipped(epoch *wire.NodeEpoch, number uint64) bool {
	return slices.ContainsFunc(epoch.GetSkipped(), func(interval *wire.NodeEpoch_Interval) bool { return containsNumber(interval, number) })
}

func containsNumber(interval *wire.NodeEpoch_Interval, number uint64) bool {
	return interval.GetStart() < number && number < interval.GetEnd()
}
