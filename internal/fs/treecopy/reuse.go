package treecopy

import "sync"

// reuseTable assigns each destination file with several names to at most one source file.
//
// Shards do not communicate, but each lists every name. A shard therefore reuses no file that another shard could reuse
// for a different source. If it finds the other shard's name too late, it must repeat its pass.
type reuseTable struct {
	mutex               sync.Mutex
	claimsByDestination map[fileID]reuseClaim
	// hasRevokedClaim may be read once a pass has ended.
	hasRevokedClaim bool
}

type reuseClaim struct {
	source         fileID
	isOfOtherShard bool
}

// claimFile reports whether t.existing is assigned to t.source.
func (r *reuseTable) claimFile(t task, isOfOtherShard bool) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	source, destination := t.source.getFileID(), t.existing.getFileID()
	if previous, exists := r.claimsByDestination[destination]; exists && previous.source != source {
		if !isOfOtherShard || previous.isOfOtherShard {
			return false
		}
		r.hasRevokedClaim = true
	}
	r.claimsByDestination[destination] = reuseClaim{source, isOfOtherShard}
	return true
}

// recordOtherShard takes a task that this shard omits.
func (r *reuseTable) recordOtherShard(t task) {
	if t.existing != nil && t.existing.LinkCount > 1 && t.source.LinkCount > 1 {
		r.claimFile(t, true)
	}
}
