package caller

import "sync"

// RingHistory records, for one open file, which ring entries have matched a request at which offset.
// An entry stays in its ring after its completion, but makes at most one request at each offset.
type RingHistory struct {
	mutex   sync.Mutex
	entries map[ringSlot]matchedEntry
}

type ringSlot struct {
	ringInode uint64
	index     int
}

type matchedEntry struct {
	sequenceNumber uint32
	offsets        map[int64]bool
}

// recordMatches reports whether one of submissions has matched no earlier request at offset.
func (h *RingHistory) recordMatches(submissions []submission, offset int64) (hasNewEntry bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.entries == nil || len(h.entries) > maxEntryCount {
		h.entries = map[ringSlot]matchedEntry{}
	}
	for _, matched := range submissions {
		slot, sequenceNumber := ringSlot{matched.ringInode, matched.entryIndex}, matched.ringTail-matched.laterEntryCount
		entry, isRecorded := h.entries[slot]
		// Without a tail, nothing shows the reuse of a slot.
		if !isRecorded || entry.sequenceNumber != sequenceNumber || matched.ringTail == 0 {
			entry = matchedEntry{sequenceNumber, map[int64]bool{}}
			h.entries[slot] = entry
		}
		hasNewEntry = hasNewEntry || !entry.offsets[offset]
		entry.offsets[offset] = true
	}
	return hasNewEntry
}
