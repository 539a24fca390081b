package fsck

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	scanPageSize = 4096
	// maxParallelChecks limits the files of one range that are read at once.
	maxParallelChecks = 16
)

// inodeRecord is what the checks of the tree need to know about an inode.
type inodeRecord struct {
	number uint64
	// parent is the stored parent, and referrer is a directory with an entry for the inode.
	parent, referrer uint64
	linkCount        int32
	// nameCount and subdirectoryCount are counted from the entries.
	nameCount, subdirectoryCount int32
	fileType                     uint16
	hasOrphanRecord              bool
	reachability                 reachability
	// project is 0 in a named snapshot.
	project                       uint64
	isConverting, maySpanProjects bool
	// hasNameInProject reports an entry in a directory that has project, or is being converted.
	hasNameInProject bool
}

func (r *inodeRecord) isDirectory() bool { return r.fileType == syscall.S_IFDIR }

// groupSummary collects the rows of one inode group.
type groupSummary struct {
	inode                   uint64
	access, stat            *wire.Value
	lockSessionIDs          []uint64
	hasOrphanRecord         bool
	hasNameCounts           bool
	entryCount, extentCount int64
	// endOffset is the end offset of the last extent.
	endOffset int64
}

func isEntry(row *wire.Row) bool { return bytes.HasPrefix(row.Key, schema.EntryPrefix()) }

func (g *groupSummary) addRow(row *wire.Row) {
	switch {
	case bytes.Equal(row.Key, schema.AccessKey()):
		g.access = row.Value
	case bytes.Equal(row.Key, schema.StatKey()):
		g.stat = row.Value
	case bytes.Equal(row.Key, schema.OrphanKey()):
		g.hasOrphanRecord = true
	case bytes.Equal(row.Key, schema.LockTableKey()):
		g.lockSessionIDs = fs.ListLockSessions(row.Value)
	case bytes.Equal(row.Key, schema.NameCountsKey()):
		g.hasNameCounts = true
	case isEntry(row):
		g.entryCount++
	case bytes.HasPrefix(row.Key, wire.ExtentPrefix(schema.StatKey())):
		g.extentCount++
		g.endOffset = max(g.endOffset, int64(schema.ParseTrailingID(row.Key)))
	}
}

// checkInodes fills c.inodeBlocks, and makes the checks that need only one inode.
func (c *checker) checkInodes(ctx context.Context) error {
	var intervals errgroup.Group
	intervals.SetLimit(max(maxParallelChecks, c.rangeConcurrency))
	err := c.config.KV.VisitRanges(ctx, schema.RootInode, wire.FirstDataGroup-1, c.rangeConcurrency, func(scanContext context.Context, firstGroup, lastGroup uint64) error {
		files, scanContext := errgroup.WithContext(scanContext)
		files.SetLimit(maxParallelChecks)
		var records []inodeRecord
		scanErr := c.scanGroups(scanContext, firstGroup, lastGroup, func(group groupSummary) {
			if record, isComplete := c.checkGroup(group); isComplete {
				c.checkAccount(group, &record)
				c.recordSystemDependencies(group, record)
				records = append(records, record)
			}
			if group.stat != nil {
				// The intervals outlast scanContext.
				files.Go(func() error { return c.checkExtents(ctx, group, &intervals) })
			}
		})
		c.addInodeBlock(records)
		return errors.Join(files.Wait(), scanErr)
	})
	slices.SortFunc(c.inodeBlocks, func(a, b []inodeRecord) int { return cmp.Compare(a[0].number, b[0].number) })
	err = errors.Join(err, intervals.Wait())
	for record := range c.listInodes() {
		if c.report.InodeCount++; record.isDirectory() {
			c.report.DirectoryCount++
		}
	}
	return err
}

func (c *checker) addInodeBlock(records []inodeRecord) {
	if len(records) > 0 {
		// The copy has no spare capacity.
		block := slices.Clone(records)
		c.inodeMutex.Lock()
		defer c.inodeMutex.Unlock()
		c.inodeBlocks = append(c.inodeBlocks, block)
	}
}

func (c *checker) listInodes() iter.Seq[*inodeRecord] {
	return func(yield func(*inodeRecord) bool) {
		for _, block := range c.inodeBlocks {
			for index := range block {
				if !yield(&block[index]) {
					return
				}
			}
		}
	}
}

// scanGroups visits firstGroup and the groups up to lastGroup that have rows, in order.
func (c *checker) scanGroups(ctx context.Context, firstGroup, lastGroup uint64, visit func(groupSummary)) error {
	current := groupSummary{inode: firstGroup}
	err := kvclient.VisitGroups(ctx, c.read, firstGroup, lastGroup, scanPageSize, func(row *wire.Row) error {
		if row.Group != current.inode {
			visit(current)
			current = groupSummary{inode: row.Group}
		}
		current.addRow(row)
		return nil
	})
	if err == nil {
		visit(current)
	}
	return err
}

func (c *checker) checkGroup(group groupSummary) (record inodeRecord, isComplete bool) {
	linkCount := group.stat.GetField(schema.StatFieldLinkCount)
	switch {
	case group.access == nil && group.stat == nil:
		// Records of unfinished maintenance may outlive an inode.
		if group.inode == schema.RootInode || group.entryCount+group.extentCount > 0 {
			c.reportIncompleteGroup(KindIncompleteInode, group, "has %d entries and %d extents, but no access key and no stat key", group.entryCount, group.extentCount)
		}
		return record, false
	case group.access == nil:
		if isBeingReclaimed := linkCount < 0 && group.hasOrphanRecord; !isBeingReclaimed {
			c.reportIncompleteGroup(KindIncompleteInode, group, "has no access key")
		}
		return record, false
	case group.stat == nil:
		c.reportIncompleteGroup(KindIncompleteInode, group, "has no stat key")
		return record, false
	}
	record = inodeRecord{
		number:          group.inode,
		parent:          uint64(group.access.GetField(schema.AccessFieldParent)),
		linkCount:       int32(linkCount),
		fileType:        uint16(group.access.GetField(schema.AccessFieldType)),
		hasOrphanRecord: group.hasOrphanRecord,
	}
	if !record.isDirectory() && (group.entryCount > 0 || group.inode == schema.RootInode) {
		c.reportProblem(KindWrongType, group.inode, "has type %#o and %d entries, expected a directory", record.fileType, group.entryCount)
	}
	if record.fileType != syscall.S_IFREG && group.extentCount > 0 {
		c.reportProblem(KindWrongType, group.inode, "has type %#o and %d extents, expected a regular file", record.fileType, group.extentCount)
	}
	if storedCount := group.stat.GetField(schema.StatFieldEntryCount); storedCount != group.entryCount {
		c.reportIncompleteGroup(KindWrongEntryCount, group, "the entry count is %d, but it has %d entries", storedCount, group.entryCount)
	}
	return record, true
}

func (c *checker) reportIncompleteGroup(kind Kind, group groupSummary, format string, arguments ...any) {
	c.reportProblem(kind, group.inode, format, arguments...)
	// The values may alias a whole page of rows.
	group.access, group.stat = group.access.CloneVT(), group.stat.CloneVT()
	c.inodeMutex.Lock()
	defer c.inodeMutex.Unlock()
	c.incompleteGroups = append(c.incompleteGroups, group)
}
