package bytecache

import (
	"slices"
	"sort"
)

// intervalIndex holds the entries of each stream. None contains another, so they are sorted by both of their bounds.
type intervalIndex[Key comparable] map[Key][]*entry[Key]

// findEntry returns the entry that extends farthest among the entries that contain offset, or nil.
func (x intervalIndex[Key]) findEntry(key Key, offset int64) *entry[Key] {
	entries := x[key]
	laterIndex := sort.Search(len(entries), func(index int) bool { return entries[index].offset > offset })
	if laterIndex == 0 || entries[laterIndex-1].endOffset <= offset {
		return nil
	}
	return entries[laterIndex-1]
}

// insertEntry replaces the entries that added contains. It does nothing if one contains added.
func (x intervalIndex[Key]) insertEntry(added *entry[Key]) {
	if existing := x.findEntry(added.key, added.offset); existing != nil && existing.endOffset >= added.endOffset {
		return
	}
	entries := x[added.key]
	firstIndex := sort.Search(len(entries), func(index int) bool { return entries[index].offset >= added.offset })
	endIndex := sort.Search(len(entries), func(index int) bool { return entries[index].endOffset > added.endOffset })
	x[added.key] = slices.Replace(entries, firstIndex, endIndex, added)
}

func (x intervalIndex[Key]) removeEntry(removed *entry[Key]) {
	entries := x[removed.key]
	switch index := slices.Index(entries, removed); {
	case index < 0:
	case len(entries) == 1:
		delete(x, removed.key)
	default:
		x[removed.key] = slices.Delete(entries, index, index+1)
	}
}
