package gossip

import (
	"github.com/google/btree"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// pageEntryLimit bounds one gossip message to a few hundred KiB.
const pageEntryLimit = 4096

// change is the newest entry for one node or one range. Exactly one of node and route is set.
type change struct {
	sequence uint64
	// sourceSessionID is the session that sent the entry, or 0 for a local change.
	sourceSessionID uint64
	node            *wire.NodeRecord
	route           *wire.Route
}

// changeLog orders entries by the time of their last change. Its size is the
// number of nodes plus the number of groups at which a range has begun, however old a cursor is.
type changeLog struct {
	changes        *btree.BTreeG[change]
	nodeSequences  map[uint64]uint64
	rangeSequences map[uint64]uint64
	lastSequence   uint64
}

func newChangeLog() *changeLog {
	return &changeLog{
		changes:        btree.NewG(16, func(a, b change) bool { return a.sequence < b.sequence }),
		nodeSequences:  map[uint64]uint64{},
		rangeSequences: map[uint64]uint64{},
	}
}

// appendChange assigns the next sequence number to entry, and deletes the entry that it supersedes.
func (l *changeLog) appendChange(entry change) {
	sequences, id := l.nodeSequences, entry.node.GetNodeId()
	if entry.route != nil {
		sequences, id = l.rangeSequences, entry.route.Range.FirstGroup
	}
	l.changes.Delete(change{sequence: sequences[id]})
	l.lastSequence++
	entry.sequence = l.lastSequence
	sequences[id] = entry.sequence
	l.changes.ReplaceOrInsert(entry)
}

// readPage returns the entries after sequence, except the entries that the non-zero
// session peerSessionID sent, and the sequence number at which the page ends.
func (l *changeLog) readPage(sequence, peerSessionID uint64) (page *wire.GossipChanges, endSequence uint64) {
	page, endSequence = &wire.GossipChanges{}, sequence
	l.changes.AscendGreaterOrEqual(change{sequence: sequence + 1}, func(entry change) bool {
		endSequence = entry.sequence
		switch {
		case peerSessionID != 0 && entry.sourceSessionID == peerSessionID:
		case entry.route != nil:
			page.Routes = append(page.Routes, entry.route)
		default:
			page.Nodes = append(page.Nodes, entry.node)
		}
		return countEntries(page) < pageEntryLimit
	})
	return page, endSequence
}

func countEntries(page *wire.GossipChanges) int {
	return len(page.GetNodes()) + len(page.GetRoutes())
}
