package fsck

import (
	"context"
	"path"
	"slices"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// resolvePaths sets the path of each listed problem. It reads each directory on those paths once.
func (c *checker) resolvePaths(ctx context.Context) error {
	names, directories := map[uint64]string{}, map[uint64]bool{}
	for _, problem := range c.report.Problems {
		for _, record := range c.listAncestry(problem.Inode) {
			names[record.number], directories[record.referrer] = "", true
		}
	}
	for directory := range directories {
		for key := schema.EntryPrefix(); key != nil; {
			pages, err := c.read(ctx, kvclient.ScanKeys(directory, key, wire.GetPrefixEnd(schema.EntryPrefix()), scanPageSize))
			if err != nil {
				return err
			}
			for _, row := range pages[0].Rows {
				number := uint64(row.Value.GetField(schema.EntryFieldInode))
				if _, isNeeded := names[number]; isNeeded && c.findInode(number).referrer == directory {
					names[number] = schema.ParseName(row.Key)
				}
				key = slices.Concat(row.Key, []byte{0})
			}
			if !pages[0].IsTruncated {
				key = nil
			}
		}
	}
	for index := range c.report.Problems {
		problem := &c.report.Problems[index]
		if ancestry := c.listAncestry(problem.Inode); ancestry != nil || problem.Inode == schema.RootInode {
			problem.Path = "/"
			for _, record := range slices.Backward(ancestry) {
				problem.Path = path.Join(problem.Path, names[record.number])
			}
		}
	}
	return nil
}

// listAncestry returns the inode number and its ancestors below the root, or nil if no path leads to it.
func (c *checker) listAncestry(number uint64) (ancestry []*inodeRecord) {
	for number != schema.RootInode {
		record := c.findInode(number)
		if record == nil || record.reachability == unreachable {
			return nil
		}
		ancestry, number = append(ancestry, record), record.referrer
	}
	return ancestry
}
