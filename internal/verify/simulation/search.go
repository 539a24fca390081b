package simulation

import (
	"cmp"
	"encoding/binary"
	"hash/maphash"
	"math"
	"slices"
)

// maxStepCount bounds the transitions in the search for a linearization of one object. Unlike a timeout, it replays.
const maxStepCount = 20_000_000

// unreadTag stands for each tag that no remaining read returns. States that differ only in such tags are equivalent.
const unreadTag = math.MaxUint64

type verdict string

const (
	verdictLinearizable verdict = "linearizable"
	verdictIllegal      verdict = "illegal"
	verdictUndecided    verdict = "undecided"
)

// search is a depth-first search for a linearization. It accepts only an order in which it has
// applied every call, so an error in its pruning could report a false violation, but hide none.
type search struct {
	// calls is sorted by endTime.
	calls []call
	// isOrdered has 1 for each call in the current prefix, and 0 for the others.
	isOrdered []byte
	// readCounts holds, by tag, the reads outside the prefix that have returned it. It is nil unless the object is a file.
	readCounts map[uint64]int
	hashSeed   maphash.Seed
	visited    map[uint64]bool
	stepCount  int
	// blockedIndex is the first call that no prefix contains together with all earlier ones.
	blockedIndex int
}

// findLinearization takes calls whose endTime is their deadline. Unless it succeeds, it returns the call at which it was blocked.
func findLinearization(calls []call) (result verdict, blocked call, stepCount int) {
	s := &search{
		calls:     slices.SortedStableFunc(slices.Values(calls), func(a, b call) int { return cmp.Compare(a.endTime, b.endTime) }),
		isOrdered: make([]byte, len(calls)), hashSeed: maphash.MakeSeed(), visited: map[uint64]bool{},
	}
	if _, isFile := calls[0].operation.(fileOperation); isFile {
		s.readCounts = map[uint64]int{}
	}
	for _, recorded := range calls {
		s.addReadCounts(recorded, 1)
	}
	switch {
	case s.extendPrefix(nil):
		return verdictLinearizable, call{}, s.stepCount
	case s.stepCount > maxStepCount:
		return verdictUndecided, s.calls[s.blockedIndex], s.stepCount
	}
	return verdictIllegal, s.calls[s.blockedIndex], s.stepCount
}

// extendPrefix reports whether the calls outside the prefix have a legal order that starts from current.
func (s *search) extendPrefix(current state) bool {
	firstIndex := slices.Index(s.isOrdered, 0)
	if firstIndex < 0 {
		return true
	}
	if s.blockedIndex = max(s.blockedIndex, firstIndex); s.stepCount > maxStepCount || !s.markVisited(current) {
		return false
	}
	var knownIndexes, unknownIndexes []int
	for index := firstIndex; index < len(s.calls); index++ {
		switch candidate := &s.calls[index]; {
		case s.isOrdered[index] != 0 || candidate.startTime > s.calls[firstIndex].endTime:
		case candidate.isUnknown:
			unknownIndexes = append(unknownIndexes, index)
		case !candidate.isReadOnly():
			knownIndexes = append(knownIndexes, index)
		default:
			// A read that is legal now can be moved to the front of any legal order.
			if _, isLegal := s.applyCall(index, current); isLegal {
				return s.appendCall(index, current)
			}
		}
	}
	for _, index := range knownIndexes {
		if after, isLegal := s.applyCall(index, current); isLegal && s.appendCall(index, after) {
			return true
		}
	}
	// A call without an effect stays outside the prefix until its deadline.
	if s.calls[firstIndex].isUnknown && s.appendCall(firstIndex, current) {
		return true
	}
	return slices.ContainsFunc(unknownIndexes, func(index int) bool {
		after, isLegal := s.applyCall(index, current)
		return isLegal && !slices.EqualFunc(current, after, s.isEquivalent) && s.appendCall(index, after)
	})
}

// applyCall also refuses to remove a tag that a remaining read needs, because no other call writes that tag.
func (s *search) applyCall(index int, before state) (after state, isLegal bool) {
	s.stepCount++
	after, result := s.calls[index].apply(before)
	if !s.calls[index].isUnknown && result != s.calls[index].result {
		return nil, false
	}
	for offset, tag := range before {
		if (offset >= len(after) || after[offset] != tag) && tag != 0 && s.readCounts[tag] > 0 {
			return nil, false
		}
	}
	return after, true
}

// appendCall is extendPrefix with one more call in the prefix.
func (s *search) appendCall(index int, after state) bool {
	s.isOrdered[index] = 1
	s.addReadCounts(s.calls[index], -1)
	isComplete := s.extendPrefix(after)
	s.isOrdered[index] = 0
	s.addReadCounts(s.calls[index], 1)
	return isComplete
}

func (s *search) addReadCounts(recorded call, amount int) {
	for _, tag := range recorded.listReadTags() {
		s.readCounts[tag] += amount
	}
}

func (s *search) normalizeTag(tag uint64) uint64 {
	if s.readCounts != nil && tag != 0 && s.readCounts[tag] == 0 {
		return unreadTag
	}
	return tag
}

func (s *search) isEquivalent(left, right uint64) bool {
	return s.normalizeTag(left) == s.normalizeTag(right)
}

// markVisited returns false if another order of the same calls has led to an equivalent state.
func (s *search) markVisited(current state) bool {
	key := slices.Clone(s.isOrdered)
	for _, tag := range current {
		key = binary.LittleEndian.AppendUint64(key, s.normalizeTag(tag))
	}
	hash := maphash.Bytes(s.hashSeed, key)
	isNew := !s.visited[hash]
	s.visited[hash] = true
	return isNew
}
