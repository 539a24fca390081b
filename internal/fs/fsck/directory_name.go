package fsck

import (
	"cmp"
	"context"
	"slices"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// recordFurtherName takes an entry of referrer that is not the first for the directory target. It requires inodeMutex.
func (c *checker) recordFurtherName(target *inodeRecord, referrer uint64) {
	if c.referrersByDirectory == nil {
		c.referrersByDirectory = map[uint64][]uint64{}
	}
	c.referrersByDirectory[target.number] = append(c.referrersByDirectory[target.number], target.referrer, referrer)
}

// removeFormerNames keeps only the latest entry of directory. The others have returned with a range that a recovery has taken back to
// before a rename. The stored parent cannot decide, because its range may have gone back too.
func (r *repairer) removeFormerNames(ctx context.Context, directory uint64) error {
	var entries []*wire.Row
	for _, referrer := range slices.Compact(slices.Sorted(slices.Values(r.referrersByDirectory[directory]))) {
		for startKey := schema.EntryPrefix(); startKey != nil; {
			pages, err := r.read(ctx, kvclient.ScanKeys(referrer, startKey, wire.GetPrefixEnd(schema.EntryPrefix()), scanPageSize))
			if err != nil {
				return err
			}
			rows := pages[0].Rows
			for _, row := range rows {
				if uint64(row.Value.GetField(schema.EntryFieldInode)) == directory {
					entries = append(entries, row.CloneVT())
				}
			}
			if startKey = nil; pages[0].IsTruncated {
				startKey = slices.Concat(rows[len(rows)-1].Key, []byte{0})
			}
		}
	}
	slices.SortStableFunc(entries, func(a, b *wire.Row) int { return cmp.Compare(b.Value.GetTimestamp(), a.Value.GetTimestamp()) })
	return repairEach(ctx, slices.Values(entries[min(1, len(entries)):]), r.removeEntry)
}
