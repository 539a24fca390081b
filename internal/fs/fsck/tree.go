package fsck

import (
	"cmp"
	"context"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// directoryBatchSize is the number of directories whose entries one call reads.
const directoryBatchSize = 64

// reachability is the state of a directory in checkReachability.
type reachability uint8

const (
	notVisited reachability = iota
	onCurrentPath
	reachable
	unreachable
)

func (c *checker) findInode(number uint64) *inodeRecord {
	blockIndex, _ := slices.BinarySearchFunc(c.inodeBlocks, number, func(block []inodeRecord, number uint64) int {
		return cmp.Compare(block[len(block)-1].number, number)
	})
	if blockIndex == len(c.inodeBlocks) {
		return nil
	}
	block := c.inodeBlocks[blockIndex]
	index := sort.Search(len(block), func(index int) bool { return block[index].number >= number })
	if block[index].number != number {
		return nil
	}
	return &block[index]
}

// checkDirectories checks every entry, and counts the names of each inode.
func (c *checker) checkDirectories(ctx context.Context) error {
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(c.rangeConcurrency)
	for _, block := range c.inodeBlocks {
		workers.Go(func() error { return c.checkBlockDirectories(ctx, block) })
	}
	return workers.Wait()
}

func (c *checker) checkBlockDirectories(ctx context.Context, block []inodeRecord) error {
	endKey := wire.GetPrefixEnd(schema.EntryPrefix())
	var scans []*wire.Read
	for index := range block {
		if block[index].isDirectory() {
			scans = append(scans, kvclient.ScanKeys(block[index].number, schema.EntryPrefix(), endKey, scanPageSize))
		}
		for len(scans) == directoryBatchSize || len(scans) > 0 && index == len(block)-1 {
			pages, err := c.read(ctx, scans...)
			if err != nil {
				return err
			}
			scans = nil
			for _, page := range pages {
				c.checkEntries(page.Rows)
				if page.IsTruncated {
					lastRow := page.Rows[len(page.Rows)-1]
					scans = append(scans, kvclient.ScanKeys(lastRow.Group, slices.Concat(lastRow.Key, []byte{0}), endKey, scanPageSize))
				}
			}
		}
	}
	return nil
}

// checkEntries takes rows of one directory.
func (c *checker) checkEntries(rows []*wire.Row) {
	if len(rows) == 0 {
		return
	}
	c.inodeMutex.Lock()
	defer c.inodeMutex.Unlock()
	directory := c.findInode(rows[0].Group)
	for _, row := range rows {
		c.checkEntry(directory, row)
	}
}

func (c *checker) checkEntry(directory *inodeRecord, row *wire.Row) {
	name, number := schema.ParseName(row.Key), uint64(row.Value.GetField(schema.EntryFieldInode))
	target := c.findInode(number)
	if target == nil {
		c.reportProblem(KindDanglingEntry, row.Group, "entry %q names inode %#x, which does not exist", name, number)
		c.surplusEntries = append(c.surplusEntries, row.CloneVT())
		return
	}
	target.nameCount++
	c.checkEntryProject(directory, target)
	if entryType := row.Value.GetField(schema.EntryFieldType); entryType != int64(target.fileType) {
		c.reportProblem(KindWrongType, row.Group, "entry %q has type %#o, but inode %#x has type %#o", name, entryType, number, target.fileType)
	}
	if target.isDirectory() {
		directory.subdirectoryCount++
		if target.nameCount > 1 {
			c.recordFurtherName(target, row.Group)
		}
		if target.parent != row.Group {
			c.reportProblem(KindWrongParent, number, "its parent is %#x, but it is entry %q of directory %#x", target.parent, name, row.Group)
		}
	}
	if target.referrer == 0 || target.parent == row.Group {
		target.referrer = row.Group
	}
	if directory.parent == 0 {
		c.reportProblem(KindUnreachableInode, number, "it is entry %q of the removed directory %#x", name, row.Group)
	}
}

func (r *inodeRecord) getExpectedLinkCount() int32 {
	if r.isDirectory() && (r.nameCount > 0 || r.number == schema.RootInode) {
		return 2 + r.subdirectoryCount
	}
	return r.nameCount
}

func (c *checker) checkLinkCounts() {
	for record := range c.listInodes() {
		c.checkFileProject(record)
		nameCount := record.nameCount
		if record.number == schema.RootInode {
			nameCount++
			if record.parent != schema.RootInode {
				c.reportProblem(KindWrongParent, record.number, "the parent of the root is %#x", record.parent)
			}
		}
		if record.isDirectory() && nameCount > 1 {
			c.reportProblem(KindWrongLinkCount, record.number, "the directory has %d names", nameCount)
		}
		if expectedCount := record.getExpectedLinkCount(); record.linkCount != expectedCount {
			c.reportProblem(KindWrongLinkCount, record.number, "the link count is %d, expected %d", record.linkCount, expectedCount)
		}
		if nameCount == 0 && !record.hasOrphanRecord {
			c.reportProblem(KindUnreachableInode, record.number, "has no name and no orphan record")
		}
	}
}

// checkReachability follows each directory's referrers to the root. A file is
// reachable if it has a name and every named directory is reachable.
func (c *checker) checkReachability() {
	if root := c.findInode(schema.RootInode); root != nil {
		root.reachability = reachable
	}
	for current := range c.listInodes() {
		if !current.isDirectory() {
			continue
		}
		var path []*inodeRecord
		for ; current != nil && current.reachability == notVisited; current = c.findInode(current.referrer) {
			current.reachability = onCurrentPath
			path = append(path, current)
		}
		result := unreachable
		if current != nil && current.reachability == onCurrentPath {
			c.reportProblem(KindDirectoryCycle, current.number, "the directory is its own ancestor")
			c.cycleMembers = append(c.cycleMembers, current)
		} else if current != nil {
			result = current.reachability
		}
		for _, record := range path {
			// checkLinkCounts reports a directory without a name.
			if record.reachability = result; result == unreachable && record.nameCount > 0 {
				c.reportProblem(KindUnreachableInode, record.number, "no path leads to it from the root")
			}
		}
	}
}
