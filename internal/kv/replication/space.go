package replication

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// maxReserveWriteBytes is the largest entry or snapshot page that a replica always accepts.
	maxReserveWriteBytes = 4 << 10
	// spaceRefusalTimeout is how long a full follower leaves an entry to the other members.
	spaceRefusalTimeout = 500 * time.Millisecond
)

// spaceGuard keeps a follower's appends out of the disk's reserve.
type spaceGuard struct {
	replica *Replica
	// refusal requires Replica.mutex.
	refusal spaceRefusal
	// unstorableIndex is the last committed index that the replica has refused for lack of space.
	unstorableIndex atomic.Uint64
}

// spaceRefusal is the first refusal of the entry at index.
type spaceRefusal struct {
	index uint64
	time  time.Duration
}

func (h *Host) isOtherMemberLive(member *wire.ReplicaDescriptor) bool {
	return member.NodeId != h.config.NodeID && h.isMemberLive(member)
}

// checkSpace is Config.CheckSpace for the local replica of descriptor. If the range has no majority without that one,
// a refusal would also stop the deletions that free the disk, so it may use all that the engine does not need itself.
func (h *Host) checkSpace(descriptor *wire.RangeDescriptor, length int) error {
	err := h.config.CheckSpace(length)
	if err == nil || descriptor == nil {
		return err
	}
	if !descriptor.HasMajority(h.isOtherMemberLive) && descriptor.HasMajority(h.isMemberLive) && h.config.Engine.GetSurplusBytes() >= int64(length) {
		return nil
	}
	return err
}

// ListRangesWithoutSpace returns the IDs of the ranges whose local replicas are behind for lack of space, and so acknowledge nothing.
func (h *Host) ListRangesWithoutSpace() (rangeIDs []uint64) {
	for _, r := range h.replicas.listAll() {
		if r.space.isBehind() {
			rangeIDs = append(rangeIDs, r.rangeID)
		}
	}
	return rangeIDs
}

// isBehind reports whether the replica still lacks a committed entry that it has refused.
func (g *spaceGuard) isBehind() bool {
	index := g.unstorableIndex.Load()
	return index != 0 && g.replica.GetStatus().CommitIndex < index
}

// refuseAppend reports whether to drop an append that would use the last half of the reserve.
//
// A leader stops its writers only once gossip has told it of a full follower, and
// cannot recall the backlog of one that lags. An engine without any space cannot
// even delete. So the follower falls behind instead, and later gets a snapshot.
// It finally accepts an entry that is neither committed nor dropped, which would block the deletions behind it.
func (g *spaceGuard) refuseAppend(message *wire.RaftMessage) bool {
	r := g.replica
	position := slices.IndexFunc(message.Entries, func(entry *wire.RaftEntry) bool { return len(entry.Data) > maxReserveWriteBytes })
	if position < 0 || r.host.checkSpace(r.GetDescriptor(), measureEntries(message)) == nil {
		return false
	}
	index, now := message.Index+1+uint64(position), r.host.readClock()
	if index <= message.Commit {
		g.unstorableIndex.Store(index)
		return true
	}
	// Later entries of the same burst do not restart the timeout.
	if g.refusal.index <= message.Commit {
		g.refusal = spaceRefusal{index: index, time: now}
	}
	if now-g.refusal.time >= spaceRefusalTimeout {
		return false
	}
	refusal := newReply(message, wire.RaftMessage_SPACE_REFUSAL)
	refusal.Term, refusal.Index = message.Term, index
	r.host.sendMessage(refusal)
	return true
}

// receiveSpaceRefusal leaves the leadership to the full members if no quorum has space. The
// successor overwrites the refused entries, and knows at once that it must refuse the writers.
// A leader that is full itself stays, because it has proposed only what a full disk must accept.
func (l *leaderState) receiveSpaceRefusal(refusal *wire.RaftMessage) {
	r := l.replica
	descriptor := r.GetDescriptor()
	if refusal.Term != l.term {
		return
	}
	l.getMember(refusal.FromReplicaId).refusedIndex = refusal.Index
	mayAccept := func(member *wire.ReplicaDescriptor) bool {
		return member.ReplicaId == r.replicaID || r.host.isMemberLive(member) && l.getMember(member.ReplicaId).refusedIndex <= r.raftStatus.GetCommit()
	}
	if !descriptor.HasMajority(mayAccept) && descriptor.HasMajority(r.host.isOtherMemberLive) && !r.host.config.IsFull() {
		l.leaveElectionToOthers()
	}
}
